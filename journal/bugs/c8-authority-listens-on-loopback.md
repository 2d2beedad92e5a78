# C8: an authority listened on 127.0.1.1

- **Found by** a model tester. Debian's hosts file maps the machine's name to 127.0.1.1, so the authority bound there and looked healthy.
- **Cause.** It listened on the first record of its name.
- **Fix.** It takes a record that the machine has, never a loopback one for a public authority, and otherwise the described address.
- **Cost.** None.
- **Test.** `TestListenAddressIsLocalAndNotLoopbackForPublicAuthority` in `hostname`. The tester's script passes.
