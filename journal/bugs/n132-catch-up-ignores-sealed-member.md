# N132: a catch-up ignored a sealed member's certificates

- **Found by** a model tester, from reading. In virtual time, three of four members restarted with empty logs and without the sealing header. They certified a complete snapshot that lacked a saved record, although the intact member had replied.
- **Cause.** A sealed member's reply must not count until the seat has sealed too. It was discarded whole.
- **Fix.** The seat adopts the reply's certificates and votes first. They carry their own signatures, so the sender's claim to be sealed does not matter.
- **Cost.** A liar can have the votes of its reply verified repeatedly while a member catches up.
- **Test.** `TestSealedMemberRestoresARecordBeforeTheSealingHeaderArrives`. It was not run on real processes.
