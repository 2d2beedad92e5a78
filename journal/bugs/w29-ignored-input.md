# W29: ignored input answered another question

- **Found by** three model testers. `providers/ID?issuer=KEY` returned an unendorsed provider, `/v1/topics//sample` described the topic "sample",
  `list --id ""` listed everyone, and `resume=` drew a new, unfiltered sample.
- **Cause.** Handlers without parameters never read the query, `ServeMux` redirects unclean paths, and an empty value stood for an absent one.
- **Fix.** Routes without parameters refuse a query, unclean paths get 400, and values whose absence selects another operation cannot be empty.
  The same mistake was in four more places: a GET with a body, filters beside `resume` that differ from the lookup's, an empty `--proof` or `--receipt`,
  which wrote no file, and an empty `--dir`, which withdrew under another identity.
- **Rejected.** Refusing every empty value: `cursor=` is the documented first page, and `--cosign ""` starts an invitation in a loop.
- **Cost.** The previous release's `sample --api` always sends `resume=`, so it fails against this release's node. The changelog has the step.
- **Tests.** `TestMalformedRequestsNameTheParameter` and `TestRefusedSampleResumesOnItsSnapshot` in `httpapi`, and `TestUsageErrorsNameTheValue` in `cli`.
  Each fails without its part of the fix. The four scripts pass.
- **Later finds.** `count` beside `resume` had no effect, so a sample of 2 could answer `count=50` as complete, which reads as "no further provider".
  The first fix exempted the default of 50, which the released command always sends. That command already fails on its empty `resume`, so the
  exemption is gone, and clients omit `count` beside `resume`. `TestRefusedSampleResumesOnItsSnapshot` covers it.
