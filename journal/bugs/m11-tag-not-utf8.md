# M11: a filter tag that is not UTF-8 gave a proof that does not verify

**Found by** a model tester, with `exclude_tag=z%FCrich`. Likewise, `advertise --api` saved such a tag as U+FFFD.

**Cause.** JSON replaces the invalid bytes, after the digest was computed. Only snapshots validated their tags.

**Fix.** Samples, listings and watches reject such a tag, which no record can have. So does the API client before it encodes an advertisement.

**Tests.** `TestFilterTagMustBeUTF8` fails without the fix, and `TestDrawAndVerification` covers HTTP.

**Reproduction.** `proof-with-invalid-tag.mjs` failed before and passes after.

**Cost.** Such a filter is now an error, which the changelog lists.
