# TL3: a renamed member counted as an unlisted standby

## Found by
An independent tester (a model).

## How it showed
A member got a new name in the file. When its `application_name` followed, the shard's reads were refused. Its connection could also pass for a standby that had been promoted, and reads were then stale ([TL1](TL1.md)).

## Cause
The ledger went on believing that the member connects under its name, so the connection under the old one was counted as a stranger's.

## Fix
A new name ends that belief. Both of the tester's cases held, in one run each.

## Cost
None.

## Test
`TestARenamedMemberIsNoUnlistedStandby`.
