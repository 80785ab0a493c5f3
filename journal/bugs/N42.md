# N42: one connection's forwarded `MGET`s took gigabytes

## Found by
An independent tester (a model).

## How it showed
2,000 pipelined `MGET`s of four rows of 250 KB took a node with 64 MiB to 645 MB or more, and 58 got their rows.

## Cause
Each row from another node was copied, and charged to the connection only when its whole command had ended. Nothing slowed the pipeline.

## Fix
A row is booked before it is copied. Each forwarded command is charged for its goroutine, and ends with its connection. A pipeline pauses while the rows that it waits for would pass 8 MiB,
if they are as large as its latest. Until another node has answered, they count as 256 KiB.

## Cost
A connection forwards about 32 keys before its first answer, and fewer large rows at once.

## Test
`TestForwardedRowsAreChargedBeforeTheyAreKept` and `TestARowIsKeptOnlyOnceItIsReserved`. They fail without the pause and the booking. The tester's case gave 645 MB before,
and 155 MB with all 2,000 answered after (185 MB with rows of 1 MB).
