# V808: A watched key that was sent again kept a replaced row as current

## Found by
An independent tester (a model).

## How it showed
Between two calls of a Redis client, a row went from `live` to `held` and back. The next call sent the key again, with the digest of `live`. Its reply had `found held` and then `unchanged`.
A client that removed the key and added it with a ticket got a first row from before that write.

## Cause
The node replaced the watch, but kept the old one's queued events. A Redis client knows a watch only by its key, so it took them for the new one's.
The Go, Node.js and Python clients reuse no id, and were safe.

## Fix
An entry discards the queued events of its id (`supersede`, in `cache/watch/events.go`). A discarded `lost` is not missed, since the client's token still has the lost part, and the new watch meets it.

Comparing with the last queued row instead of the client's digest would have mended only the first symptom.

## Cost
A call with entries builds a map of them, and passes once over the queued events. Nothing changes for a hit, a miss or a commit.

## Test
`TestAKeyThatIsSentAgainGetsNoEventOfItsOldWatch` and `TestTheFirstRowOfAKeyThatIsAddedAgainIsItsNewWatchs`, in `internal/cache/watch`.
