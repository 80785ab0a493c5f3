# young-count: A test counted records that can expire

## Found by
CI, on a machine with eight times more work than cores.

## How it showed
`TestEtcdHoldsNoPasswordAndEveryRecordHasAFormat` took 9 s in place of 0.3, and found 10 records of 11.

## Cause
Two have leases. Probably the node's own ran out while it had no CPU; the test did not say which was missing, and it has not recurred.
The first guess, `young`, was wrong: that lasts a minute.

## Fix
A record with a lease counts from any revision so far, and is checked. At first all did, which a second reader (a model) found laxer.
