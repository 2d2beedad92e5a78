# N16: integer flags read a leading zero as octal

- **Found by** a model tester. `snapshot --count 050` committed to 40 members, whereas HTTP read 50.
- **Cause.** pflag parses with base 0.
- **Fix.** Every integer flag and config value loses its leading zeros first.
- **Cost.** None.
- **Test.** `TestLeadingZerosAreDecimal` in `cli` fails without the fix.
- **Later find.** `0_50` was still octal, because Go allows an underscore after the prefix. The same test covers it.
