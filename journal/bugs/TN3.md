# TN3: a browser dropped the cookie of a token of about 100 shards

## Found by
An independent tester (a model).

## How it showed
After writes on 99 shards, the next write's cookie was over 4,096 bytes. The browser dropped it, and removed the old ones as told, so the user read the row from before their write.

## Cause
The whole token went into one cookie.

## Fix
It is cut into cookies of at most 3,900 bytes, which the next request joins again.

## Cost
None. A token of about 200 shards meets a proxy's header limit of 8 KB, as in [TI2](TI2.md), which is a refusal.

## Test
`TestNoCookieIsLargerThanABrowserKeeps`, which kept none of 120 parts before.
