# T805: Bursts of writes leave more cookies than a proxy takes (open)

## Found by
An independent tester (a model), on real processes.

## How it showed
On one shard, with ten processes behind `CookieMiddleware`, a page made ten writes at once, three times over, with no read between. That left about 10 KB of cookies, for 400 days. Nginx by default then answers 400 to each request of that browser. With tickets off it left under 1 KB.

## Cause
`replaceCookies` relies on no cookie that holds a writer's part, and pending tickets do not merge. So each overlapping response saves all of the session's tickets again, beside its own, under a new name. [TI2](TI2.md) is the same growth by shards.

## Fix
None yet. What the request brought should be saved apart from what is new, as it is for the positions of reads. Overlapping responses would then give the old tickets one name, and each add only its own. First it must be shown that no response can then remove the only cookie with a ticket, or bring back one that was reported lost.

## Test
`TestBurstsOfWritesAtManyProcessesLeaveCookiesThatAProxyTakes` is expected to fail.
