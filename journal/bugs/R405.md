# R405: A new endpoint of the same etcd made keepers take each other for another cluster

## Found by
An independent tester (a model), on real processes.

## How it showed
After a few quick reloads the record was doubted, and a shard with a dead replica was refused.

## Cause
Each new endpoint begins a [home](O202.md). A keeper that had yet to hear of it saw its partner's lock for that home, and wrote the doubt once it had caught up.

## Fix
Such a doubt is written only on condition that the home is still the one under which the lock was seen.

## Cost
None. Until the keeper hears of the new home, it still reads no record in place of a member.

## Test
`TestNoRecordIsDoubtedForCompanyThatWasSeenUnderAnEarlierHome` fails without the condition.
