# W4: `verify` accepted later documents of a superseded authority set

**Found by** a model tester. After growth from one authority to four, the first key alone certified another history.
`verify` called its documents valid, also with `current-genesis.json`.

**Cause.** The genesis file said who the authorities are, but not when each earlier set ended, and `verify` ignored its replacements.

**Fix.** `current-genesis.json` has `retirements`: for each earlier set, the generation and activation time of its last
header, and the expiry of its last cohort. `verify` rejects a document beyond those bounds, or with a chain that branches off
the file's. For any other document of an earlier set it says that the set is superseded. The bounds are unsigned, because whoever can
alter that file can also remove the replacements. So the format of replacements stays, and changes made under version 2 get bounds too.

**Cost.** The released version rejects unknown keys in a genesis file, so authorities write `retirements` only once protocol
version 3 is in force. A model tester found that they stayed after a return to version 2, which is fixed
(`TestCurrentGenesisHasNoRetirementsAfterAReturnToVersion2`). For a change that is older than the retained headers by then, the oldest retained header is the bound.

**Remaining.** More than two thirds of an earlier set can backdate a document into their own period. An offline check cannot exclude that
(`TestKnownIssueSupersededAuthoritiesBackdateAProof`, expected to fail).

**Tests.** `TestSupersededAuthoritiesCertifyNothingLater`, `TestCurrentGenesisBoundsTheSupersededAuthorities`. The reproduction
accepted 4 of 4 forged documents for the tester. It now accepts 0 of 4, and all 16 verifications of genuine ones succeed.
