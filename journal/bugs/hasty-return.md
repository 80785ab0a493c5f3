# hasty-return: a node took a failover for undone, and dropped right entries

## Found by
The simulator: seed 9 of `TestARowThatWasJustFilledOutlivesALapse`, with both keepers left with a deposed primary.

## How it showed
Just after a cut had ended, a node dropped the shard's entries. No answer was wrong.

## Cause
One keeper heard a replica on the new timeline, and the node followed it. 37 ms later the other keeper, which had read the record in place of that replica's answer, called the old timeline unanimous.

## Fix
A node goes back only on a word that is `rehearTime` later than its own change of history. It already waited that long after the new primary's last answer.

## Cost
A failover that is undone at once is followed that much later.

## Test
That seed failed before.
