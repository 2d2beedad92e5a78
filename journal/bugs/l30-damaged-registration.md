# Row 30: one damaged registration stops the whole node

- **Found by:** an earlier audit.
- **Symptom:** the node does not start, so its other leases lapse.
- **Attempt:** skipping the file kept the other leases. It was undone: it ended a saved registration with only a warning, and the released documents promise an error that names the file.
- **Verdict:** kept as it is. The failure is explicit, and `--check` shows it before a restart.
