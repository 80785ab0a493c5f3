# Keeping entries through a lapse with no rollback

## Problem
CI failed in `TestEntriesOutliveBothKeepers` and in `TestAnotherNodeStandsInForKeepersThatLoseTheStore`: a node dropped a row that had not changed.
The guess was that the [lapse](bugs/K3.md) had come before the first survey's end. That was wrong. With a trace at every drop, under `-race` on a loaded machine, 3 runs of 54 failed, and none for want of a landmark.

## Causes

| Cause | Seen in | Rule now |
| --- | --- | --- |
| A fill was labelled with where it was read. The record that a new slot needs had just moved the log, so no landmark covered that place. | Real processes | An old row is stored as of where it was written. |
| A stand-in copied a slot that stood at the node's position. Its scout's first commit lay beyond, but was taken for a summary and moved to the log's base. The node seemed to lack it. | Real processes | Only a summary is moved. |
| A stand-in started while a replica was detached for its promotion, and so could not verify it. After a second of that it doubted the new primary. So did a keeper that had been cut off. | Real processes, simulator | Nodes remember the verified replicas, and overrule a doubt about one that had all that they hold. |
| One node's spot check reached another whose feed had just become late, and gave its row a later position. | Real processes, once; the spot check is inferred | Only the node that asked gets it. |
| After a restart, one keeper reported first, with a gap. The node did not wait for the other, which had the whole log. | Simulator | A node waits for any keeper that may continue its feed. |
| After a restart, a keeper's first round of probes could show no witness, and the node took that for there being none. | Simulator | It allows time for a second round. |
| A node started on a stream whose first survey was slow. | Simulator | It starts only once that has ended, and takes the landmark at once. To leave that to the first feed was not enough, since the other keeper may send it. |
| A node or a keeper was left with a restart point past its landmark, from which no scout reaches back. | Reasoning | The node takes an earlier one, and the keeper surveys again. |

Reading the code also showed a way to a stale row: the patch for an added column brought back a fill that a lapse had dropped. It no longer does.

The new timing also moved an older bug into a test's seeds. While one keeper followed a promotion that was not named yet and the other did not, nodes went back and forth between the histories,
and a session could get a false `LOST`: in 4 seeds of 1,000 of `TestKeepersThatDifferOnAPromotionMakeNoRestoreOfARestart`. A node now goes back only once no keeper has heard its primary for 0.4 s.

## Backdating
A fill reads its row's `xmin`. The guard remembers a snapshot of the primary from a few seconds ago, with its position. If the writer had ended by then, the node lowers the entry's bounds to that position,
or to the last change that its fence knows of. A copy from another holder keeps its own bound likewise, so a joining node does not lose its latest copies when it becomes a keeper.

| Option | Why not |
| --- | --- |
| Store a fill only once the primary has answered after the feed passed it | A hot key would be filled again and again for up to two polls. |
| Hold each fill for a round of probes | Every miss would wait, and load the primary. |
| Read the dropped keys again | That hides the drop, and spends permits during a fault. |
| Compare whole snapshots, or the replica's last commit time | Any commit to any table defeats it. |

None of those was built. A lapse still drops these, if they were filled in its last polls: absences, look-ups, rows written in the last 4 s, fills made while the feed was late,
and rows with a type of the user's, since an enum's label changes with no write. Another log could differ in just those.

A backdated entry answers a token only once the feed has reached it. Before, it did so up to where it was read.

## Figures
Simulator seeds in which a node lost the row, with the fault coming as soon as all nodes had it. Half of the first three have a slow first survey.

| Fault | Before | With backdating and the survey rules | With all rules, on new seeds |
| --- | --- | --- | --- |
| Both keepers are killed | 51 of 60 | 0 of 200 | 1 of 300 |
| Both lose the store | 41 of 60 | 0 of 200 | 1 of 300 |
| All nodes lose it | 48 of 60 | 0 of 200 | 1 of 300 |
| The primary restarts, with no scouts | 12 of 60 | 12 of 200 | 0 of 300 |

What is left is seed 13000157 of `TestARowThatWasJustFilledOutlivesALapse`. Its fill's lower bound lies just before where the node began its feed, so it is never tracked, whatever the fault.
With both keepers left at a deposed primary, 4 seeds of 300 lose the row. In 13000039 the nodes went back to the old history, and in 13000124 the cut came before the promoted replica was seen at the last position.

The stand-in test with a deposed primary, at several times more work than cores, failed in 7 runs of 40 with the first two rules, and in none of 40 with the third too.
