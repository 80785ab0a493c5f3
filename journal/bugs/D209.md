# D209: No LOST for a write on a twin that no keeper saw

## Found by
It was known as part of [K4](K4.md). An independent tester (a model) showed it on real processes.

## How it showed
With no node running, a deposed primary promoted itself to its successor's timeline and took a write. The successor restarted. The write's session then got the older row.

## Cause
Its token passed for one of an unseen run of the successor.

## Fix
That of [D208](D208.md): the successor has no note of that run.

## Cost
None besides.

## Test
`TestAWriteOnATwinThatNoKeeperSawIsLost` was expected to fail, and passes.
