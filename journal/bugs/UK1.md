# UK1: a replica that was removed and promoted at once went unnoticed

Closed by the [interlock](../interlock.md): a server that keepers do not watch takes no write after its promotion. What follows is of the code before that.

## Found by
An independent tester (a model).

## How it showed
A running replica was taken out of `members`, and promoted 0.3 s later. Reads stayed on the old primary for good.

## Cause
The new keeper dropped the member's seat, and enrolled its connection as a stranger's only after a second.

## Fix
The keeper watches that connection from when it first sees it, and misses it if it ends untied. That alone failed in one of two runs, probably because the new keeper's first probe came after the promotion.
So it also misses the replica if the second keeper, which has the old list for 3 s more, moves to a later timeline. With both, a promotion 0.1, 0.2 or 0.3 s after the reload was noticed, and one with no pause was not.

**Still open.** A promotion before a node has polled the new keeper, or on a lone node before its first probe. The last census then shows a replica that followed, and the primary shows none, just as when a replica is stopped and
removed at once. That is the documented way, and must not be refused. Left to try: probe a removed member for a few seconds more.

## Cost
A removed replica that stops within a second of the reload needs `freshet promoted`, as one that stops later always did.

## Test
`TestARemovedMemberIsMissedHoweverSoonItLeaves` and `TestARemovedMemberThatIsPromotedBeforeTheNewKeepersFirstProbeIsMissed` failed before. `TestARemovedMemberThatIsPromotedBeforeAnyKeeperLooksIsMissed` is expected to fail.
