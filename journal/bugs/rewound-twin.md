# A twin's lost write gets no `LOST` if that server leads again

## Found by
The simulator: `TestRandomFaultsWithLookups/promotions`, seed 19101063, at 983ee296. It fails the same way at 537de567.

## How it showed
The shard is asynchronous, and its triggers have been dropped, so no interlock holds.

| Time (s) | Event |
| --- | --- |
| 1.73 | s0m1 is promoted at 0/1000518, and is then cut off from the nodes. The old primary, s0m0, crashes. |
| 2.49 | s0m0 answers as a primary of timeline 2 with the same fork, so the two are twins. The nodes follow s0m0. |
| 3.18 | A session writes `trips:25` on s0m0. Its token names that run and 2:0/1000618, and has no record. The nodes see the log get that far. |
| 3.79 to 4.09 | A keeper sees the twin, whose log grows to 0/10006B8. Reads are refused. |
| 4.14 to 7.44 | Seven promotions follow. Their history leaves timeline 2 at 0/10006B8, on s0m1's log. The nodes adopt only the last run, which is s0m0's, on timeline 9. |
| 9.92 | The session reads the older row, with no `LOST`. |

## Cause
`twinBranch` suspects a twin's log only if the next run is another member's. Here both runs that the nodes know are s0m0's, though it went over to its twin's log between them.
So the token lies before the fork of a known run, and passes. With that condition taken out as a trial, the seed passes.

The database's notes lack the token's run. But it began before their `GuardedFrom`, 0/1000678, so `measureNotes` asks for no note of it.

This is neither [K4](K4.md) nor [H410](H410.md): nothing was restored, the token is a writer's, and the nodes saw both its position and the twin.

## Fix
The member's name counts only for a restart on the same timeline. A server that has been a replica since may have followed anyone.

## Cost
After twins, a token with no record gets `LOST` if its own server is promoted again, as it did if another was.

## Test
`TestATwinThatIsPromotedAgainMayHaveTheOthersLog` fails without the fix.
