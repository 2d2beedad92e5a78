# N20: a rejected document printed lines of its choice

**Found by** a model tester. With line breaks in `providers` or `digest`, `verify` printed `valid receipt, certified by 4 cohort members` on standard error. The exit code was 1.

**Cause.** Errors inserted the document's text unquoted, and the command keeps an error's line breaks.

**Fix.** Errors quote all of a document's text.

**Cost.** None at run time.

**Test.** `TestErrorsQuoteTheTextOfADocument` puts a line break into every string. `verify-prints-forged-lines.mjs` failed for the tester, and passes.
