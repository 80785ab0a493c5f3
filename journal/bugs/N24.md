# N24: After `pg_upgrade` of the primary, its old replicas went on proving freshness

## Found by
An independent tester (a model).

## How it showed
Under `quorum`, all reads were stale 15 s after a write, under a status that was only `degraded`.

## Cause
The replicas were a majority for the old database system, so the new primary's settings were never looked at.

## Fix
Under a quorum there is no proof while a member in service is a primary off the history that can acknowledge without a member in service. Nor is there while two primaries share one history.

## Cost
Reads are refused until a majority has been rebuilt, or the old replicas are marked out.

## Test
`TestAPrimaryThatAcknowledgesAloneVoidsAQuorumOfOtherMembers` and `TestTwoPrimariesOfOneTimelineVoidAQuorum`, which fail with the flaw `rival`.
