# list-change: A commit just after a change of `synchronous_standby_names` could be taken back with no `LOST`

## Found by
The fix of [N20](N20.md) admitted the gap. It was reproduced in the ledger, and not on a real store.

## How it showed
The list goes from `a` to `b`. Before the next probe, a commit reaches only `a`, which serves it to a session. Then `b` is promoted. The failover passed for one that had kept the quorum's word, so the session went back silently.

## Cause
A fill from the synchronous replica was served at once and left no trace in the ledger. It was even served if the keeper had seen the change while the fill was under way.

## Fix
Such a fill is released only if its replica still suffices, and the ledger notes its bound. When the list drops a member or asks for more, all that has been served counts as written with no quorum, so a failover short of it gives `LOST`.
A node takes that position from either keeper. It used to take it only from the one that had seen the primary last.

Serving only what the primary had at its last probe was considered and rejected: each crash of a primary would refuse the keys of its last 100 ms until the promotion.
A strict read does not see the commit: see [TD9](TD9.md). A change that no probe sees is [K8](K8.md).

## Cost
A failover to a replica that lacks what the former synchronous one had served can give a false alarm, as without a quorum.

## Test
`TestWhatWasServedUnderTheListBeforeIsNotCoveredByTheQuorumsWord` and `TestALapseOfTheQuorumCountsWhicheverKeeperSawThePrimaryLast`. Both fail without the fix.
