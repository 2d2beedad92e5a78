# A5: a short draw was valid without a word about its shortfall

**Found by** an audit. A draw for 50 with one matching provider printed "valid draw".

**Cause.** Nothing compared the number of providers with the count of the rules.

**Fix.** `draw`, `verify` and `POST /v1/verifications` state the shortfall of a draw or a sample: in a row, in `meaning`, as `shortfall`
and on standard error. Go has `Proof.CountShortfall`.

**Not chosen.** Unreleased work made a short draw an error, with exit code 3. But such a draw is correct, as is a complete sample with
all matching providers. Stored short draws would stop verifying, and so would the documented commands on any topic below 50 providers.

**Test.** The command line's test of draws requires the row and the field, which did not exist before. There is no script.

**Cost.** One more optional field in a verification.
