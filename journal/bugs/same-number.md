# same-number: A write on another timeline with the same number got no `LOST`

## Found by
The simulator: seed 17235278 of `TestRandomFaults` at e8218b0. An independent tester (a model) later showed it on real processes, as D210.

## How it showed
1. A crashes with log that B lacks. B is promoted to timeline 2.
2. A is promoted again, also to timeline 2 but at a later fork, and takes a write. Keepers see it as a second primary.
3. B has restarted, and no node saw the end of its earlier run. A token names no fork, so A's passes for one of a short run of B. The session gets the older row.

## What was tried
Nodes already report such a token if the keepers have seen a twin. We let `leadsBeside` count any primary with the timeline's number. That fixed the seed and the test.
But 19 of 188,640 new runs, and two fixed seeds, then got `LOST` with nothing lost, which the checker allows only for true twins. We took it back.
Our guess, not checked, is that `twinBranch` made those, and that only `twinFork` should hear of such a server.

## Fix
That of [D208](D208.md): B has no note of A's run.

## Test
`TestAWriteOnALaterForkWithTheSameNumberIsLostThoughThePrimaryHasRestarted` was expected to fail, and passes.
