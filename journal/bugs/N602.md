# N602: Under `rollout`, a session went back between two replicas

## Found by
An independent tester (a model).

## How it showed
A query took two replicas in turn, and obeyed `NeedsPrimary`. One was 0.3 s late, and all 40 sessions went backwards. So they would without Freshet.

## Cause
A query tells `rollout` neither its server nor its position.

## Fix
`GetOn` and `ListOn` [lend the query its connection](../lent-connections.md), and read the replica's position on it.

`Get` and `List` cannot be mended, so the manual states their limit. Two histories give them the same inputs:

1. A session's two queries reach one replica, and a write comes between them. The row goes from A to B.
2. They reach two replicas, of which the second has yet to replay a write from B to A. The row goes from A to B.

Only the primary could tell, and a closure that picks its own server cannot be sent there.

For one that obeys `NeedsPrimary` this is a matter of cost, as an independent tester (a model) pointed out. The token could keep a digest of each key's last answer, and a changed answer could go to the primary.
That was not built: the token would grow with every key that a session reads, and `GetOn` needs none of it.

## Cost
See the journal's entry.

## Test
`TestALentQueryDoesNotGoBackBetweenTwoReplicas`, `TestLentQueriesNeverGoBackWhateverAnswers` and `TestALentQueryWorksBehindPgBouncer`, on real servers. `TestASessionDoesNotGoBackBetweenTwoReplicas` shows the limit of `Get`.
