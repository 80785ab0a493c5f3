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
A lost write of key 1 and one of key 2 can leave the same token and the same surviving log. A read of key 1 must then get `LOST` in the first history, and need not in the second.

No new signal helps. The lost transaction may have reached no node. It may have written any set of keys, and a token of 512 bytes cannot tell all such sets apart.
So some sessions would have to be told on every key, which takes a token that lists all the keys on which they have been told.

**A failed attempt** did just that. The token kept the lost part, and gained a mark for each key on which it was reported. That passed the test below, which reads two keys.
With 40 other keys read first, 11 got `LOST` though they had lost nothing. The marks then outgrew 512 bytes and were folded, and the key that had lost its write read silently again.
To keep every mark only moves that to the 32 KiB at which a token is refused, and fails the session's first read of each key until then. To wait for an acknowledgement is what happens today: taking the error's token is one.

## Cost
Tokens stay longer while the primary is down.

## Test
`TestAWriteThatItsPrimaryDidNotOutliveIsReported`, and the simulator's checker now holds restores to it. Expected to fail: `TestALossOfAWholeShardsTokenIsReportedOnTheKeyThatLostIt`.
