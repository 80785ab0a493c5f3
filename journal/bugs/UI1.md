# UI1: One lost write in 128 got no LOST after a restore that was seen late (partly open)

## Found by
An independent tester (a model).

## How it showed
A base backup was restored, and had a checkpoint before the node saw it. Of 1,500 sessions whose writes were gone, 11 to 13 got the older row with no `LOST`.

## Cause
A crash can leave half a record flushed, up to the end of a page, and a token there has lost nothing. Such positions were spared, and every multiple of 1,024 counted, since PostgreSQL can be built with pages that small.

## Fix
Only multiples of 8,192 are spared. A server that is built with smaller pages is treated as if it did not say where its recovery ended.

**Still open:** a commit that ends with its page, about one in 1,000. The token has the same position as one that was taken while half a record was flushed, and after a checkpoint the server no longer shows whether it began at a torn record.
`freshet.token` could wait until the flush has left the page's end, or mark that no record was under way. That was not built.

## Cost
On a server with smaller pages, a restore that is first seen after a checkpoint is reported only for positions that its log has not reached again.

## Test
`TestARestoreThatIsSeenLateLacksAllThatWasFlushedPastIt` fails without the fix, and its last step is expected to fail.
The tester's script now finds 1 of 1,500. The torn record in `TestTheFateOfAWritersToken` ends at 8,192, in place of 2,048.
