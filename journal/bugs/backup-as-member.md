# backup-as-member: A backup's connection passed for a member's

## Found by
A review (a model). It was reproduced in the ledger, and not on a real store.

## How it showed
After a `pg_basebackup` under the name of a member that connects without it, that member's stop refused the shard's reads. And while any backup ran, a replica that follows a server out of the keepers' sight
could be verified by log from that server.

## Cause
The census looked at a connection's name before it asked whether it was a backup's, and `followsUnseen` never asked.

## Fix
Neither takes a backup's connection for a member's.

## Cost
None.

## Test
`TestABackupUnderAMembersNameIsNotThatMember` and `TestABackupDoesNotPassForTheConnectionOfAReplicaThatFollowsAnUnseenServer` failed before.
