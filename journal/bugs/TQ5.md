# TQ5: A named backup that was read slowly stopped the shard

Closed by the [interlock](../interlock.md), with which the code that refused was deleted. What follows is of the code before that.

## Found by
An independent tester (a model), who was asked to break the roll of [TL1](TL1.md).

## How it showed
`pg_basebackup` with its own `application_name` ended well, and reads were then refused until `freshet promoted`.

## Cause
The server stops showing a backup's progress once it has sent the last byte. The connection lasts until the client has read that, and then looked like a standby's.

## Fix
A probe remembers which connections have taken a backup, for as long as they last.

That memory was at first the session's, which the member ends after a silent second. CI showed it on a crowded machine. It now passes to the next session with the same run of the server, and the test ends the session itself.

The roll passes that on to later keepers.

**Still open.** If no keeper has recorded the backup before its last byte was sent, PostgreSQL shows the role nothing that tells it from a standby.

## Cost
None.

## Test
`TestABackupIsNeverPromotedAfterItsLastByteIsSent` failed before. Its last step, with a new probe, is expected to fail. `TestANewKeeperKnowsABackupThatHasSentItsLastByte` failed before the roll had backups.
