# TE1: A false LOST while a dead replica was marked out

## Found by
An independent tester (a model), in the fix for [N29](N29.md).

## How it showed
A clean failover gave `LOST` for a write that the new primary had.

## Cause
The quorum counted as lapsed whenever the primary named a server out of service. The simulator had shown this, and its checker was wrongly changed to allow it after any mark.

## Fix
It lapses only while such a server is connected to the primary. The checker allows `LOST` only if a marked member was connected, or acknowledged.

## Cost
A write that such a server acknowledges after connecting, and before the next probe of a primary that then dies, is excused.

## Test
`TestAMarkedMemberEndsTheQuorumsWordOnlyWhileItCanAcknowledge` failed before the fix.
