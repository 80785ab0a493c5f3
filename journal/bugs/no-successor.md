# no-successor: A failover just after a cut needs a command

## Found by
The simulator: seed 17151571 of `TestRandomFaultsBesideAMemberThatStaysDead` at e8218b0.

## How it showed
1. The only node is cut off from all members. When the cut ends, the primary answers first, and the record loses both successors.
2. The primary dies before the record can take them back. A replica is promoted, and the other follows it.
3. etcd is down, and then the keeper is replaced. The new one finds a promotion that is over 2 s old, of a member that is no successor.

Reads stay refused. The refusal names `freshet promoted`, which ends it.

## Cause
To that keeper, both replicas may have been split off during the cut, while the primary took writes.

## Fix
The record notes where the primary's log ended when it struck a successor off. A promotion that forks at or after that point came later than the cut, and is admitted.
The note goes once the primary has answered for 2 s more. To keep successors for longer, with no such test, would admit a copy that was split off.

## Cost
One more write to etcd for each replica that falls silent. A replica that lags behind that point still needs the command. To a new keeper, its old promotion and early fork are just those of a copy that was split off. Seed 19100172 of the same test shows that at 983ee296.

## Test
`TestAFailoverIsAdmittedWhoseReplicasWereHeardLast` was expected to fail before. `TestAFailoverToALateReplicaThatWasOutOfSightIsAdmitted` still is.
