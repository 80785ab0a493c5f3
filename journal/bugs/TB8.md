# TB8: a cookie expired before its user heard of a lost write

## Found by
An independent tester (a model).

## How it showed
A user who was away for 30 s, through a failover, got the older row and no `ErrWriteLost`.

## Cause
The cookie lasted 30 s. But until a read has shed it, a token is the only record of a write that may be lost.

## Fix
It lasts 400 days, the most that browsers allow. The next response replaces or removes it.

## Cost
None.

## Test
`TestACookieOutlastsAnAbsence`, which failed before.
