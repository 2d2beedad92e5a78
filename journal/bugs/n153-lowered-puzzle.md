# N153: a new key solved the genesis puzzle after it had been lowered

- **Found by** a model tester: `puzzle_bits` went from 32 to 8, and a new node sent no check-in until its restart.
- **Cause.** The search chose its difficulty before the first header arrived.
- **Fix.** A header with an easier puzzle starts the search again.
- **Cost.** So does a change of the authorities during the search.
- **Test.** `TestLoweredPuzzleBitsEndTheRunningSearch` fails without the fix.
