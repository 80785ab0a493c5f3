# shortened-response: A shortened response let an overlapping one lower its position

## Found by
A model, by reading the fix of [N605](N605.md). It was shown with the middleware and its callers, not with real nodes.

## How it showed
Two requests carried a writer's position. One was answered with a lower one, as a node may give, which replaced it. The other's response left it out as not new, though a row that it read may rest on it alone.

## Cause
A shortened response relied on parts of the request, which an overlapping response may replace.

## Fix
`Transport` and the script hold the request's token anew with such a response, which they know by its empty digest.

For other callers, the response repeats the parts that a node may lower. If those do not fit in 3 KB, it has one short part that makes the session read strictly. A strict read reflects all that the missing parts covered.
That part also shows `Transport` and the script that a response is shortened, if a proxy has dropped the empty digest. So they keep the positions, and still hear of a loss.

**Not taken:** to treat every response with no digest as shortened. A handler that sets the header itself would then never let its session shed a part.

**A failed attempt:** to repeat them always. A page that wrote on 48 shards and then read there got 502 again.

## Cost
Such a response is longer, up to those 3 KB. Past that, its session reads strictly for 2 s.

## Test
`TestAShortenedResponseRepeatsWhatAnOverlappingOneMayLower` and `TestACallerKeepsWhatAShortenedResponseHadNoRoomToRepeat` fail without the fix.
So does `TestAShortenedResponseWithNoRoomToRepeatAsksForStrictReads`.
