# N152: a late header made seekers ban honest members

- **Found by** a model tester, who paused two of four authorities for 12 s during a draft. Seekers logged every member as a liar, and asked them last for 30 minutes.
- **Cause.** The header keeps its time of activation, so members certify beyond their cohort's end until it arrives. Seekers took those proofs for forgeries.
- **Fix.** They still reject such a proof, but count it as an ordinary failure.
- **Cost.** A liar that sends one is avoided for seconds, like one that sends nothing. Lookups are still refused for about 7 s after such a header.
- **Test.** `TestCertificateOfEndedCohortBansNoServer` fails without the fix. `TestKnownIssueLateHeaderRefusesLookups` shows the refusals, and is expected to fail.
