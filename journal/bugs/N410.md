# N410: A cached page silenced another user's `LOST`

## Found by
An independent tester (a model).

## How it showed
Two users had seen a write that was lost. One was told, and fetched a public page. The other got that page from a cache, and then the older row with no error.

## Cause
The page's token had [the note that the loss was reported](G302.md), which names no session.

## Fix
`Transport`, a gateway and the script take notes only from a response that names their own request's token. For callers that do not know this rule, a response that asks to be cached has no such note.
To leave it out of every unmarked `GET` would bring G302 back for most services.

## Cost
A user of the script who fetches such a page beside a slow poll can be told of one loss twice.

## Test
`TestACachedPageDoesNotPassOnThatALossWasReported`.
