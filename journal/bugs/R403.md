# R403: A def741c node discarded a new keeper's catalog

## Found by
An independent tester (a model), on real processes.

## How it showed
On the way back from an upgrade, or after a restart or DDL in the middle of one, an old node refused every read of each shard whose keepers were new. It still turned ready.

## Cause
The fix of [W302](W302.md) added a field to the catalog without the tag `ignorable`. The test of the fields only asked for a new line in its list, and the test of the upgrade let the new program stand in for the old.

## Fix
The field is tagged. The list now has only the last release's fields, and any other that such a node could not pass over fails the test. CI builds def741c for the test of the upgrade.

## Cost
One more build in CI.

## Test
`TestMessagesKeepTheFieldsThatTheReleaseBeforeReads`, which named the field before it was tagged.
