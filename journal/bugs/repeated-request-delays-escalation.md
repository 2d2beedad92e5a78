# A repeated request dropped the escalation of its renewal

- **Found by:** the censorship search of unreleased work. The search of this tree did not find it in 3,000 seeds.
- **Symptom:** after a late receipt, no renewal was escalated on schedule, so a censored lease could lapse without the flag.
- **Cause:** the running write became the renewal of *previous* content, which the provider discards if the queued request has the same content.
- **Fix:** it then stays the running write.
- **Test:** `TestRepeatedRequestDoesNotDelayEscalationOfRenewal` in `internal/protocol/registration`, which failed before the fix.
- **Cost:** No message, format or wait changes.
