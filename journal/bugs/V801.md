# V801: A watched key that was sent again stayed leased under lag

## Found by
An independent tester (a model).

## How it showed
A Redis client sent a watched key again with each call, while the stream was late and the origin limit used up. Leases covered the old row for 7 s after a write.

## Cause
The node counts a new watch as not covered, and says nothing when it misses. But the client still had the old watch's `found`, and applied each new lease to it.

## Fix
A watch that takes another's place is owed an event. A reply that has none for it gets `refused`. If those do not all fit, the reply has no lease.

Two other ways were rejected. Having clients uncover a key when they send it would leave those written for 0.6 wrong. Withholding the lease until the new watch is read would let one key end the lease of all the others.

## Cost
A key that is sent again and misses has one `refused` before its row.

## Test
`TestNoLeaseCoversAKeyThatIsSentAgainAndMisses`, in `internal/cache/watch`.
