# Y410: A browser was told of a stranger's lost write (open for a crowd of first visitors)

## Found by
An independent tester (a model).

## How it showed
Two browsers had one address and agent, and the cookie `consent=yes`.

## Cause
[Merging cookies](TI2.md) took any cookie for a login.

## Fix
At first only a value of 16 bytes or more counted. Strangers share such cookies too, and a visitor with none was [locked out](N501.md).

A browser's first position now comes with a random name, in a cookie, by which it is known from 5 s later. Until then it may use several names, and is known by its looks.
Browsers that only look alike get cookies of their own, up to 1,600 bytes in 5 s. Only further ones are merged.

That part is still open. Fifty first requests of one browser and one each of fifty are the same bytes. Cookies of their own would lock out the first, and merged ones mix the others' positions.

## Cost
One more cookie.

## Test
`TestBrowsersThatLookAlikeShareNoPosition` and `TestNoBrowserGetsAnothersShardOrWaitsForItself`. `TestACrowdOfFirstVisitorsSharesNoPosition` is expected to fail.
