# M10: an advertisement within every documented limit was refused

- **Found by** two model testers: 16 tags of 64 bytes and a payload of 256 bytes gave "record has 1553 bytes, expected 196 to 1536".
- **Cause.** No document named the limit on a whole record.
- **Why the limit stays.** All field limits together need 3,962 bytes. A censored provider must send its record to two cohorts of 160 in 2 s, and the
  default 5 Mbit/s covers that for two topics of 1.5 kB (spec/writes.md). At 3,962 bytes it covers none, so such a provider would either exceed its budget
  or be missing from complete results without a flag.
- **Change.** docs/cli.md and the OpenAPI file state the total, and the error names the fields to shorten. The testers' scripts expect the record to be saved, and still fail.
- **Test.** `TestInvalidArgumentIsNamedAndNotStored` checks the error. `TestKnownIssueAdvertisementWithinEachFieldLimitIsRefused` is expected to fail.
- **Cost.** None: only a message and the documents changed.
