# TJ4: Removing a lost replica stops the shard's reads up to a minute later

## Found by
An independent tester (a model).

## How it showed
A replica's machine was lost, and it was taken out of `members`. When `wal_sender_timeout` ended its connection, reads were refused until `freshet promoted`.

## Cause
The lingering connection is counted as a removed member that still follows.

## Fix
None: it is open. Not counting a removed member that had stopped answering was considered and not built. One that only the keepers cannot reach looks the same, and its promotion would then give stale reads
in place of a refusal that names its remedy. Not tried: having the reload wait or refuse while the connection lingers.

## Cost
The operator waits for the connection to end before the removal, or runs `freshet promoted` after it has.

## Test
`TestALostMemberMayBeRemovedWhileItsConnectionLingers` is expected to fail.
