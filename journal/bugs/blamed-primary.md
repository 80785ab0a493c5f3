# blamed-primary: `status` called the only primary a second one

## Found by
A lead of an independent tester (a model), which we reproduced.

## How it showed
The nodes started while the only replica was down. `freshet status` said that the primary was a second one, to be marked out or made a replica.

## Cause
A keeper adopts a history once most members show its system. Until then every primary differed from the empty history.

## Fix
No member is judged before there is a history, and no replica is called unverified while no primary answers. The refusal for a second primary now has the caution that `status` had: save its writes first.

## Cost
None.

## Test
`TestStatusBlamesNoPrimaryForAReplicaThatWasDownAtTheStart`, which failed before, and `TestNoMemberIsARivalBeforeAHistoryIsKnown`.
