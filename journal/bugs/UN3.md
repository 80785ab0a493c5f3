# UN3: A split ended the refusal on some keys of a seized and removed shard

## Found by
An independent tester (a model).

## How it showed
A shard was seized and removed, and four buckets were then split into eight. On half of its keys, sessions got the row from before their write, with no `LOST`.

## Cause
The shard's account had the numbers of its buckets without their count, and keys were looked up under the present routing.

## Fix
The account has the count, in a new optional field. A split leaves each key in a bucket with the same remainder by that count.

The tester also saw that a session which had only read the shard is refused too. That is right, since the seizure may have undone the row that it saw. The docs now say so.

## Cost
None.

## Test
`TestASilentShardsKeysAreReportedAfterASplit` fails without the fix.
