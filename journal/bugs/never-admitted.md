# never-admitted: a promoted member is not admitted after a restore of etcd

## Found by
The simulator, in seed 111 of `TestRandomPromotions` at 12d0709.

## How it showed
Two members were promoted within 0.3 s, and etcd was twice restored. The record then named a member that had become the other's replica, on the same timeline.
The primary was not admitted in five minutes, so the shard took no writes and gave no proofs.

## Cause
The primary was an old twin of the named member, so it counted as one that had lost. A believed record names such a one once the named member follows it.
A doubted record asked besides that it be the ledger's primary, which no member is that waits for its admission.

## Fix
Under a doubted record it is enough that all members answer, that it is the only primary, and that the named one follows it.
The simulated set-up had been given a minute's limit to get past this seed. It has none again.

## Test
`TestAnOldTwinThatAllFollowIsAdmittedUnderADoubtedRecord` fails without the fix.

## A rival that stayed
Seed 10100364 of `TestRandomPromotionsInAStampede` at 05b437e never recovered either.

1. A stray promotion was rewound and listed again. A keeper named it, on an answer that was 0.86 s old, and the true primary's replica became a rival.
2. That passed, but etcd was later restored to this record. All members now followed one primary, of another history.
3. A doubted record was not changed while it had a rival, and the rival stayed for as long as the record did.

A replica of the candidate no longer contests it, if the named member is one too. `TestARestoredRecordsRivalsEndWhenAllFollowOnePrimary` fails without that.
