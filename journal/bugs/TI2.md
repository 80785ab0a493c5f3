# TI2: the cookies of overlapping responses lock a browser out (open for writes)

## Found by
An independent tester (a model).

## How it showed
A page made 24 requests at once, each of which read live rows on 10 shards. The browser then held 10 KB of cookies, and nginx with its default settings answered every request with 400.

## Cause
Each response sets a cookie of a new name with its whole token, and nothing bounds their sum. Only the middleware removes them, and no request reaches it any more. Since TB8 they last 400 days.

## Fix
[G301](G301.md) bounds the cookies of reads. Two things are left. Each overlapping write still takes a cookie, since only that can report its loss.
And two overlapping reads share a name once in 32 times, so the loss of what only the first saw can go unreported. No set of names is both bounded and safe from that, since responses do not know of each other.

These were thought through, and not built:

- Naming a cookie by its content, or setting only what the request lacked. One response could then remove a position that another still relies on: the case in the comment of `token.Session`.
  And responses that saw different positions would still add up.
- A fixed number of names. A slow read would overwrite a write's token.
- A short life for what came only from reads, so that an overflow ends by itself. A gateway cannot tell from a token which parts are writes, and a short life for those is TB8 again.
  A part's *log* does say whether it came from `freshet.token`. But a session that only saw a lost write is promised `LOST` too, and would miss it once its cookie had expired. And overlapping responses would each still repeat the writes.
- Having the middleware remember each browser's recent cookies, and merge them. That needs state in the service, and fails where responses arrive out of order.

## Cost
None.

## Test
`TestOverlappingResponsesLeaveCookiesThatAProxyTakes`, whose parts are those of writes, is expected to fail. So is the last step of G301's test.
