# S301: a lone `url` that moved to a server which refused the node gave stale rows without end

## Found by
An independent tester (a model), by reading the keeper, and then on real servers with the getting-started file.

## How it showed
The address moved to a server that was loaded from a dump without passwords, and the old server ran on. A node still served the old row 15 s after an update.

## Cause
A lone member's proofs are dated by the last new connection to its address. A connection that *failed* counted too, so that a changed password would stop no reads.

## Fix
Only a connection that reaches the same server, or a standby, counts. The refusal gives the last dial's error. The manual's assumption about failing connections is gone.

A read of the record cannot stand in for the dial, as it does for the origin limit: the dump of a shard with no replica takes writes with no admission.

A dial asks for a WAL sender, which a server has even when `max_connections` is used up. Since a failure now costs reads, the dial falls back to an ordinary connection when `max_wal_senders` is used up.

A shard of several members had the same gap under `interlock: off`, where only its own answer shows that a member has not been promoted. There a member now counts as silent once no new connection has reached it for 5 s.
With the interlock, a server that takes a listed address needs an admission, and the record is the evidence.

## Cost
A lone server that takes no new connection from a node stops its shard within 2 s: after a change of password that the node's file does not list, or during a smart shutdown.

## Test
`TestALoneMemberGivesNoProofWhileNoNewConnectionConfirmsItsAddress` and `TestARedialReachesAServerWhoseWALSendersAreUsedUp` failed before, as did `TestWithoutTheInterlockAMemberThatRefusesNewConnectionsCountsAsSilent`.
`TestALoneMembersReadsAreRefusedWhileRedialsFailAndGoOnWithAReloadedPassword` shows it on real processes.
