# young-count: A test counted a record that expires

## Found by
CI, on a machine with eight times more work than cores.

## How it showed
`TestEtcdHoldsNoPasswordAndEveryRecordHasAFormat` took 9 s, and found 10 records of 11.

## Cause
One of them, `young`, expires after a cluster's first seconds.

## Fix
The test reads that one at the revision that made it. It passes both before and after the record has expired.
