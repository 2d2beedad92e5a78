# N204: a new key ignores a puzzle that is lowered before the first header (open)

- **Found by** a model tester. The genesis had `puzzle_bits=32`, and the authorities set 8 before the launch. A new node was not admitted within 20 s.
- **Cause.** A node sends no check-in before it has a solution, and only a header tells it of an easier puzzle ([N153](n153-lowered-puzzle.md)).
- **Not attempted.** Check-ins with the best solution so far would end the search early, but would add rejected check-ins to every launch.
- **Workaround.** Invitations need no puzzle. A network that has not launched can also take a new genesis file.
- **Test.** `TestKnownIssuePuzzleLoweredBeforeTheFirstHeaderIsIgnored` is expected to fail.
