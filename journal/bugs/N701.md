# N701: A query that always reads the primary took a session behind its replica

## Found by
An independent tester (a model).

## How it showed
A read replica showed a commit that waited for a stalled synchronous one. The next query did not ask `NeedsPrimary`, and gave 20 of 20 sessions the row from before.

## Cause
The wait of [N407](N407.md) was only for a session that `rollout` itself sent to the primary, and its failure counted only for a query that asked.

## Fix
A query that turns out not to ask runs again after that wait. If the primary does not say that it shows all, there is no replica's answer to compare with, so a node's strict read must give the same one.
To refuse outright would have stopped such sessions beside any long statement.

## Cost
That query runs twice when it follows a replica's. Beside a long statement that writes, it is refused while no node answers, as in [long-statement](long-statement.md).

## Test
`TestAQueryThatDoesNotAskWaitsUntilThePrimaryShowsWhatAReplicaDid` and `TestBesideALongStatementANodeVouchesForAQueryThatDoesNotAsk` fail without the fix.
