# N60: an authority accepted a key that every user could read

**Found by** a model tester, from reading. `authority.key` with mode 0644 was loaded without a message, although a node refuses such a key.

**Cause.** The check of the mode was private to the node.

**Fix.** Both use `storage.CheckKeyMode`. Access by the file's group stays allowed.

**Cost.** An authority whose key was copied with a wider mode does not start until `chmod 600`, as its error says.

**Test.** `TestSecretThatOtherUsersCanReadIsRefused` fails without the fix.
