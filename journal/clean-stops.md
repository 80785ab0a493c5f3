# Clean stops in the simulator

## Problem
The model's servers only ever crashed. So the judge allowed a needless `LOST` after any end of a run that no node watched, and nothing tested the rules for a clean one. [W502](bugs/W502.md) was missed that way.

## The model
A primary that stops finishes any half-flushed record, ends its log with a checkpoint, and hands that to its connected replicas. Its next run counts from the checkpoint's start, and notes no recovery.
The date of the last recovery is on the disk, so a snapshot has it too.

## The judge
Two allowances for tokens with no record are narrower:

| Before | Now |
| --- | --- |
| Any run that no node saw end | Only if a crash or a promotion came before the next note |
| "No node saw it" could hold once any node had been lost in the history | Only if one was lost within 2 s before the run's last record, or later |

It still asks the nodes' own accounts too, but those can only take an allowance away.
One is a byte wider: a replica's bound within a record now counts as the record before it, which a shutdown's checkpoint needed.

## What it found
Of 3,200 seeds of `TestRandomFaultsAmidCleanStops`:

| Seeds | Cause |
| --- | --- |
| 36 | [earlier-epoch](bugs/earlier-epoch.md), fixed |
| 2779 | A run that had recovered stopped before any node probed it. That looks like a restored copy, and gives a [false `LOST`](bugs/false-lost.md). |
| 2927 | The model put a checkpoint in place of a half-flushed record. |
| Five others | The new judge missed a promotion between two notes, or that byte. |

With every restart taken for a recovery, `TestACleanRestartOfServersAndNodesGivesNoAlarm` fails all of 30 seeds. With the notes ignored, `TestAStoppedCopyThatPassesTheTokensUnseenIsReported` fails 6 of 30.
