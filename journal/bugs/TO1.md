# TO1: `doctor`'s fix for `synchronous_standby_names` stopped every commit

## Found by
An independent tester (a model).

## How it showed
With `*` and a replica named `walreceiver`, `doctor` advised a list of the members' names. No standby had one, so commits waited for ever, and `doctor` then found nothing.

## Cause
The list was made from the file, and never compared with the standbys that are connected.

## Fix
Unless a connected standby has a member's name, the fix begins with giving the replicas those names. A list that names none of the connected standbys is a fault.

## Cost
None.

## Test
`TestNoFixLeavesCommitsWaitingForNamesThatNoReplicaHas`, which failed before.
