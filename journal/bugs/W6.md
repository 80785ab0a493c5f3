# W6: LOST comes on another key than the one that lost its write (partly open)

## Found by
An independent tester (a model).

## How it showed
A lost part for a whole shard was reported on the next key read, and the key that lost its write then read silently. Sessions also shed writes that were under 2 s old when the primary died.

## Cause
Such a part names no key. Positions were shed by the clock alone.

## Fix
A position is shed only once the primary has answered 2 s after it was durable. The report says that it is about any row of the shard, and comes before any older row.

The key itself is open. It is in neither the token nor the surviving log, so to report on it means to report on every key of the shard, which is false for all the others.
A second reader (a model) checked these two histories, which leave the same token and the same surviving log. In each, the session reads key 2, gets `LOST`, and reads key 1 with the error's token.

1. The lost write was of key 1. To report on the key, the second read must get `LOST`.
2. It was of key 2. The second read must be served, or the session is told of a loss on every key that it ever reads there.

No new signal helps. The lost transaction may have reached no node. It may have written any set of keys, and a token of 512 bytes cannot tell all such sets apart.
So some sessions would have to be told on every key, which takes a token that lists all the keys on which they have been told.

**A failed attempt** did just that. The token kept the lost part, and gained a mark for each key on which it was reported. That passed the test below, which reads two keys.
With 40 other keys read first, 11 got `LOST` though they had lost nothing. The marks then outgrew 512 bytes and were folded, and the key that had lost its write read silently again.
To keep every mark only moves that to the 32 KiB at which a token is refused, and fails the session's first read of each key until then. To wait for an acknowledgement is what happens today: taking the error's token is one.

## Cost
Tokens stay longer while the primary is down.

## Test
`TestAWriteThatItsPrimaryDidNotOutliveIsReported`, and the simulator's checker now holds restores to it. Expected to fail: `TestALossOfAWholeShardsTokenIsReportedOnTheKeyThatLostIt`.
