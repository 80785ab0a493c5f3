# CI19: the sandbox left a member that never caught up

## Found by
CI at f5228dbe. The same failure had shown once before, and was left untraced ([K13](K13.md)).

## How it showed
`TestStoreFaultsLoseNoAcknowledgedWrite/overlapping` gave up waiting for a member. Run eight at a time on a busy machine, it failed once in 75 runs, this time with its logs kept.

## Cause
The second of two switchovers stopped the new primary 0.2 s after its promotion, before any replica had heard of timeline 6. The next one to be promoted also chose 6.
`pg_rewind` then saw one timeline and did nothing. The member streamed for a moment, which passed for a rejoin, and stuck at a record of the other log.

Reading that code showed three more faults of the kind. Tests showed the first two:

- A primary that was struck before any replica followed it could hold the only copy of acknowledged writes, and the sandbox lost them.
- A rewound member answers no query until it has streamed what its source wrote during the rewind. If the source died first, the election waited for that member until it timed out.
- A rewind that was cut short was run again on what it had left, which PostgreSQL's manual advises against.

With the faults' times varied, one of about 250 runs showed a fifth: an election started a member whose data was being replaced. One of the next 50 showed a sixth: `replica_loss` killed an election's winner, and nothing brought it back.

None is in Freshet itself.

## Fix
- A member is copied afresh unless its data is known to be fit for `pg_rewind`. It is not if it knows a timeline that a promoted member did not, or if a rewind or a copy did not finish.
- A member is no replica while its data is replaced, nor if it answers no query when its rejoin is cut short.
- `replica_loss` waits for an election to end. Only the varied runs showed that, so it has no test of its own.
- A fault spares a promoted primary until a running replica has its log, for up to 10 s.

The old test is unchanged, but now prints the members' logs when it fails.

## Wrong guesses
The first test of the reused number passed without the fix. Its old primary was behind the new one, so it stopped streaming at once, and was copied after 20 s. It is now ahead.

## Cost
A second fault of a shard's primary starts one query later, or as much later as a replica needs to follow, and keeps its length.
So runs of real nodes in the sandbox no longer meet a new primary that dies unfollowed, or a replica that is killed in mid-election. The simulator and the staged end-to-end tests make their own faults.

## Test
`TestAPrimaryRejoinsOneWhoseTimelineHasTheSameNumber`, `TestAnElectionDoesNotWaitForAMemberWhoseSourceDiedAfterTheRewind` and `TestAFaultSparesANewPrimaryUntilAReplicaHasItsLog` each failed without the fix. So did `TestAMemberIsNoReplicaWhileItsDataIsReplaced`.

With these fixes, `overlapping` later passed 48 of 48 runs under the race detector, four at a time, at a load average of about 90 on 32 cores.
