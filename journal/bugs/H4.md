# H4: many clients that never read took a node to gigabytes

## Found by
An independent tester (a model).

## How it showed
1,000 connections took a node with 256 MiB to 3 GB in 4 s.

## Cause
Memory was bounded only for each connection.

## Fix
Commit 8e69c2d fixed it. All connections share one pool: see [node-memory.md](../node-memory.md). CI1 widened the margin.

## Cost
Replies over 64 KiB can be refused, and connections that hoard are closed.

## Test
`TestANodeStaysWithinItsMemoryWhateverItsClientsDo`. The tester's case, which failed at c2c423e, holds.
