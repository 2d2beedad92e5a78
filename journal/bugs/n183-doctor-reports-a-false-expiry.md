# N183: `doctor` reported the expiry of a valid header

- **Found by** a model tester, with a resolver that took 4 s.
- **Cause.** The header arrived around the probe's timeout, and expiry was the default explanation of any error.
- **Fix.** An active header counts whenever it arrives, and the expiry is compared with the time.
- **Cost.** None.
- **Test.** `TestLateHeaderIsNotReportedAsExpired`.
