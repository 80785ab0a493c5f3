# TI2: the cookies of overlapping responses lock a browser out (open across many processes)

## Found by
An independent tester (a model).

## How it showed
A page made 24 requests at once, each of which read live rows on 10 shards. The browser then held 10 KB of cookies, and nginx with its default settings answered every request with 400.

## Cause
Each response sets a cookie of a new name with its whole token, and nothing bounds their sum. Only the middleware removes them, and no request reaches it any more. Since TB8 they last 400 days.

## Fix
[G301](G301.md)'s first fix gave reads 32 names to share. One response could then overwrite another's higher position, whose loss went unreported, and a slow one could remove a cookie that a later one had set again. Writes still added up.

Now no name gets two sets of positions, and the merging that a browser cannot do is done in the process. It remembers for 5 s what it has sent a browser and not had back. Each new cookie has all of that, and removes the last eight.
With a cookie for each response, a burst that arrives in any order would leave one in nine, each nearly whole. So responses leave in batches, 50 ms apart, and a batch has one cookie.

A cookie of reads stays while some of its positions are current, up to 56 outdated ones in all. At first any outdated position had it replaced, and six processes that each repeated a token of 64 shards passed 8 KB at once.
The test of that, `TestSeveralProcessesDoNotEachRepeatWhatABrowserHolds`, then lost a position: of two cookies that had it, each response removed the one that the other relied on. So a response sets every current position of each cookie that it removes.
Those have a cookie of their own, which overlapping responses name alike.

[Y410](Y410.md) says how a browser is known.

Two other ways to be locked out were found meanwhile. Nginx answers 502 to over 4 KB of headers. A cookie for each part passed that at about 20 shards, and so did the removal of 50 cookies, which therefore never went.
A response now has up to two cookies of positions and as many removals as fit, and does not repeat a long token in its header.

## Still open
Processes do not know of each other. Two of them that get the same request and see positions 100 and 200 must use two names, or the order of their responses decides which is left. So n of them leave n cookies.
Neither can refuse, since each sees just what it would if its request were the only one. That takes state which all of an application's processes share, and the nodes keep none for sessions.

These were thought through, and not built:

- Rounding positions up, so that overlapping responses write the same value. An idle user would get `LOST` at any failover or crash.
- A short life for what came only from reads, so that an overflow ends by itself. A user who stays away for longer would miss the report.
- A fixed set of names, with random marks that show when a cookie was overwritten. A response cannot know whether it is one of two or of 200, so two would collide too, as on most pages.
  A strict read then gives no stale row, but hides a loss. `LOST` would come with no fault at all. A position at the end of the run gives it only after a restart, but needs the overwritten shards' names, and a cookie for each of 64 shards outgrows a response.

## Cost
An overlapping response that has a new position waits for up to 50 ms. Reads of changed rows at many processes add up again, as writes do.

## Test
`TestOverlappingResponsesLeaveEveryPositionInCookiesThatAProxyTakes`, `TestAHundredCookiesGoInResponsesThatAProxyTakes` and `TestAPollThatOverlapsAWriteDoesNotLoseItsToken`.
`TestOverlappingResponsesOfManyProcessesLeaveCookiesThatAProxyTakes` is expected to fail.

## The open cases, as users meet them
With `CookieMiddleware`, each process that answers a browser's overlapping requests can leave a cookie, of about 50 bytes for each shard that they wrote, saw change or queried under `rollout`. About 150 such positions at once outgrow nginx's 8 KB, which then refuses that browser until its cookies are cleared.
Use [the script](../../examples/browser/session.mjs) on such pages, or send each browser to one process.
