# V810: the example's live page hid a lost write

## Found by
An independent tester (a model).

## How it showed
A user whose write a restore had lost opened the live page, which showed the older row as current. The next poll got no 409.

## Cause
The stream sent `ErrWriteLost` as `stale`, whose text the page ignores, and its cookies ended the error.

## Fix
The stream has an event `lost`, whose text the page shows until it is left.

## Cost
None.

## Test
`TestABrowserFollowsATripAndSaysWhenItIsNotCurrent`, which now reads the whole page.
