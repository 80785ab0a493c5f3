# shortened-response: A shortened response let an overlapping one lower its position (open for older callers)

## Found by
A model, by reading the fix of [N605](N605.md). It was shown with the middleware and its callers, not with real nodes.

## How it showed
Two requests carried a writer's position. One was answered with a lower one, as a node may give, which replaced it. The other's response left it out as not new, though a row that it read may rest on it alone.

## Cause
A shortened response relied on parts of the request, which an overlapping response may replace.

## Fix
`Transport` and the script hold the request's token anew with such a response. For other callers, it repeats the parts that a node may lower, if they fit in 3 KB.

**A failed attempt:** to repeat them always. A page that wrote on 48 shards and then read there got 502 again.

## Still open
A caller that does not hold them anew, as def741c's, or whose proxy drops an empty header, is covered only while they fit.

## Cost
Such a response is longer, up to those 3 KB.

## Test
`TestAShortenedResponseRepeatsWhatAnOverlappingOneMayLower` and `TestACallerKeepsWhatAShortenedResponseHadNoRoomToRepeat` fail without the fix.
`TestAShortenedResponseRepeatsTheWritesOf48Shards` is expected to fail.
