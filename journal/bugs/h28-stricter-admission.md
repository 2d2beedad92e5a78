# H28: a harder puzzle or a lower cap blocked admitted keys

- **Found by** a model tester.
- **Symptom.** A restarted node solved a 32-bit puzzle before its first check-in. A value raised before the launch admitted nobody. With `max_keys_per_subnet=1`, admitted keys waited minutes for tickets.
- **Cause.** Nodes took the difficulty from a header and solved it unconditionally. The limit on claims per subnet followed the cap.
- **Fix.** A node solves at most the genesis puzzle at first. While f+1 authorities reject its check-ins, it presents each better solution that it finds.
  Admitted keys have their own budget of claims, which is never below that of the default cap or of their number.
- **Cost.** After a rise, a new key sends a few rejected check-ins, and repeats part of its search.
- **Tests.** `TestRaisedPuzzleBitsBlockNoKey` and `TestLowerSubnetCapDoesNotLimitAdmittedKeys` fail without the fix. `TestHarderPuzzleAppliesToNewKeysOnly` watched a newcomer
  stay rejected, which is no longer a lasting state. It now sends the insufficient solution itself, and expects a newcomer to be admitted without a header.
- **Reproduction.** `puzzle-blocks-admitted-key.mjs`, `puzzle-before-launch.mjs`, `lower-cap-blocks-tickets.mjs` are recorded as failing at f1cdbf1, and pass (1 run each).
