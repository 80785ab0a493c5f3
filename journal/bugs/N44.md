# N44: one cold `MGET` of large rows took a node past its memory

## Found by
An independent tester (a model).

## How it showed
1,024 rows of 4 MB took a node with 64 MiB to 763 MB.

## Cause
A batch of fills keeps up to 64 rows until it ends, on each of many connections.

## Fix
Later code reached 326 to 334 MB, but nothing in a fill bounded its bytes. Now a batch keeps 256 KiB, and all of a process's batches 32 MiB more. A row past that fails its fill, which is tried again.
An `MGET` whose answers pass 16 MiB gets `ERR`, so that it is not retried.

## Cost
A dropped row spends another permit. Fills go on after the reply is known to be too large.

## Test
`TestBatchesKeepOnlySoManyBytesOfRows`, which kept all 192 MB before, and `TestAColdMGetOfTooManyBytesIsAnError`, which got `TRYAGAIN`. The tester's case peaks at 267 to 277 MB, the entries included.
