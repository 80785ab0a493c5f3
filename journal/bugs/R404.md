# R404: A mark ended when its member's URL got another user or option

## Found by
An independent tester (a model), on real processes.

## How it showed
After a rotation of the role, a marked member was in service again, and was admitted when promoted.

## Cause
A mark's key has a hash of the whole URL, so the mark was dropped as an orphan.

## Fix
The transaction that publishes a file sets each such mark under its new key, with any doubt of it. A key made of the server alone was rejected, since nodes of def741c would not find it.

## Cost
One reload may change the URLs of at most 50 marked members, which is what fits in a transaction. The error says so.

## Test
`TestAMarkOutlastsAChangeOfItsMembersUserOrOptions` failed before.
