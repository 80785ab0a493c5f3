# T901: Release 0.6's set-up, run after going back, gave a false `LOST`

## Found by
An independent tester (a model), on real processes.

## How it showed
A shard went back to 0.6 by the changelog, gave tickets and tokens, and then had 0.6's set-up run. After a clean restart they all got `LOST`.

## Cause
The fix of [T809](T809.md) stored a run's reach only in the lanes. Going back leaves that SQL in place, and 0.6's set-up then installs a reader that knows only the note.

## Fix
Each writer stores the position in the note too. The reach is the highest of all, so that copy can lower nothing, and it also serves the writer that finds no free lane.

| Option | Verdict |
| --- | --- |
| Tell operators to take a token after 0.6's set-up | That set-up may be run long afterwards, by someone else. |
| Copy the lanes when the format is set back | Later tickets would still go only to the lanes. |
| Copy them from a hook in 0.6's set-up | We found none that it always runs. |
| **A second store** | Chosen. |

## What is left
The copy has no lock. If a run's last two writers overlap, and 0.6's set-up follows with no later ticket or token in that run, the faster one can get a needless alarm. This was reasoned, and has no test of its own. T809's shows the lowered copy.

## Cost
A ticket again writes two sequences, as in 0.6, which takes back the record that T809 had saved. A recorded token writes one more than in 0.6. The time was not measured.

## Test
`TestTheLastReleasesSetUpKeepsTheReach` failed for tickets and for tokens.
