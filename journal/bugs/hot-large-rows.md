# Snapshots of busy rows with a large value were refused

## Found by
The simulator, and then an independent tester (a model) on real processes, before any release.

## How it showed
Four rows of 5 kB had their small column written by one commit, about 250 times a second. With no fault, snapshots took up to 0.6 s, and 3 of 117 were refused. In the simulator 192 of 603 were.

## Cause
PostgreSQL leaves an unchanged out-of-line value out of its stream. So each commit dropped the rows, and different keys' fills seldom fell between the same two commits.

## Fix
The stream sends the other columns as an *overlay*, and a node lays them over the row that it has. That is a list's edit in another form, and has the same three rules:

- The entry must have every earlier commit, and no later one.
- No overlay is sent where the keeper's log may lack a change of the table.
- One commit's changes to a key are joined, and a bare invalidation among them stays one.

Only an update that keeps its primary key has an overlay. It travels as the row of an invalidation, so a node of release 0.5 drops its entry as before.

| Option | Result |
|---|---|
| Keep and align the fills | [No gain](../snapshots.md#busy-rows) |
| One query for all of a snapshot's keys | Not built. The keys' holders ask different keepers, and each snapshot would still spend the origin limit. |
| **Overlays** | The same load: none of 782 refused, the slowest in 19 ms. In the simulator none of 3,618, on quorum, asynchronous and lone primaries. |

The real runs were one each, on a crowded machine.

## Cost
The feed carries the small columns, and a node copies the whole row at each commit. Past 2.7 kB that counts against the budget for editing lists, which allows about 85 MB of rows a second. Beyond it rows are dropped as before.
Look-ups and lists have no overlays.

## Test
`TestNoSnapshotOfHotRowsIsRefused`, `TestHistoriesOfOverlays` and its planted flaws, in `internal/lab/sim`; `TestARowStaysInMemoryThroughWritesThatLeaveItsLargeValue`, in `test/e2e`; `FuzzOverlay`.

An independent tester (a model) then found no fault in overlays, and added `TestRowsUnderOverlaysAreWhatAFillGives`. Its writes also ran once each through DDL, bulk commits, cut streams, failovers, saved rows and a mix with 0.5: 18,035 rows were the same as a fill's, byte for byte.

Overlays also took the refills out of two workloads that plant flaws in real nodes, so `fence` showed no violation and `span-start` one or two. Both now evict their rows, and show 37 to 79, and none without the flaw.
