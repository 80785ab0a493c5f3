# L806: forwarding large rows took a node past its memory (open)

## Found by
An independent tester (a model).

## How it showed
Eight plain Redis connections read rows of 3.9 MB from one node of ten, each with 64 MiB. That node reached 436 to 455 MB, where the manual allows 367.

## Cause
A node forwards through the Go client. For each of its connections, `Link.buffer` and the dispatcher's `endings.copied` grow to the largest row, and stay so, outside any budget.

## Fix
None yet. Take a buffer for a frame over `maxBufferBytes` only while that frame is handled, and in a node reserve it from the budget of replies first.

## Test
`TestALinkGivesBackTheRoomOfALargeRow` is expected to fail. It covers the first of the two buffers.
