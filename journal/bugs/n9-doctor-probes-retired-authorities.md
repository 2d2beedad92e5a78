# N9: `doctor` failed a healthy directory after its authorities had changed

- **Found by** a model tester. After two of four authorities were replaced, `doctor` with the first genesis file said "only 2 of 4 answer".
- **Cause.** It probed the authorities while it fetched the header that names the current ones.
- **Fix.** The probe adopts the headers in its responses, and is repeated if they name other authorities.
- **Cost.** Up to 5 s more in that case.
- **Test.** `TestDoctorProbesTheAuthoritiesThatTheLatestHeaderNames` in `test/health` fails without the fix.
