# C912: a streamed Go page used up its own strict part

## Found by
An independent tester (a model).

## How it showed
After a page that read for over 2 s behind its head, 8 of 38 users went back, beside a node that was cut off.

## Cause
[J815](J815.md)'s fix put the strict part in the handler's session. The page's own reads showed it to the nodes, which drop it 2 s later.

## Fix
The part goes only into the head.

## Cost
None.

## Test
`TestWhatAHandlerReadsAfterItsFirstWriteIsCovered`.
