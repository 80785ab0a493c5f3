# J202: A replica that returned and was promoted was never admitted

## Found by
An independent tester (a model), on real processes.

## How it showed
In a pair, the replica was down for long enough to be removed. The primary died, and the replica returned and was promoted. Writes and reads failed for good, and `freshet promoted` knew no such member.

## Cause
Freshet's own removal had cut the list to the dead primary, and an answer of Patroni's that shares no server with the list was discarded as being about a copy.

## Fix
The last replica is never removed, so a pair's failover needs nobody. And once every listed server is silent, such an answer's leader is listed if the answer has a former member ([W303](W303.md)). Whether it is named is for the record's rules, or `freshet promoted`.

## Cost
A shard that is cut to one server for good must list it under `members`, or `status` goes on naming the lost replica.

## Test
`TestWhichChangesAreMade`, whose new case failed without the fix. The tester's script holds under real Patroni. It takes only the first rule. `TestALeaderIsListedOnceAllKnownServersAreSilent` has the second.
