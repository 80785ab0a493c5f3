# R14: with the server's connections used up, each update emptied the shard

## Found by
An independent tester (a model).

## How it showed
After an `ANALYZE` of a table with a key of two columns, every one-row update did.

## Cause
The decoder checked the catalog on a second connection whenever a relation was described anew, and gave up on the shard if it could not connect.

## Fix
The decoder reads no catalog. The keeper hands it the probe's. It came with 8e69c2d.

## Cost
None.

## Test
`TestAStreamNeedsNoSecondConnection`. It cannot be built against the old decoder, so the failure was seen with the tester's script on c2c423e's program.
