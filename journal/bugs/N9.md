# N9: A commit that is logged just before a stream's start, and shows after it, was missed

## Found by
An independent tester (a model).

## How it showed
A backend stalled between logging its commit and showing it, as a slot was made on the primary. Fills of its keys were cached as current, and stayed 5 s after the acknowledgement.

## Cause
A keeper takes the primary to show every commit up to the stream's start. It checks that only for commits in the stream.

## Fix
A new slot on a primary is used only once all transactions that were open when it was ready have ended. If that takes 5 s the slot is made again, or copied, and the limit doubles.
A copy needs no wait, since its original was streaming.

The bug was first taken for fixed, because its script held on the work after c2c423e. The node's log showed why: the monitor had found two wrong entries, and dropped the table before the script looked.

## Cost
A stream on a primary waits for a third generation of open write transactions, after PostgreSQL's two.

## Test
`TestAStreamStartsOnlyAfterCommitsThatThePrimaryShows`. Without the wait, the stream started past the commit.
