# "Never `LOST` after a restart" cannot be kept for every token

0.4 promised that a restart never gives `LOST`. It kept that by listing, as unreported, every loss that looks like a restart. 0.5 reports those, and so has exceptions.
The two promises exclude each other. Each pair below gives a node the same token, and the same answers to every question that it can ask. So it says the same in both, and is wrong in one.

The pairs assume that a commit records nothing unless a token is asked for, that nodes write nothing, and that the log is not kept for ever.

## A token with no record

Run A has a note. A session reads a row that A committed at 400. Every node then stops.

| Only a restart | A loss |
| --- | --- |
| A writes uncached tables up to 1,000, and crashes. | A copy of A from 100 takes its place, writes uncached tables up to 1,000, and crashes. |
| B recovers, and later removes that log. | The same. |

The row decides nothing: in the first history a later write may have put the old value back. The notes are A's and B's in both. This is [U302](bugs/U302.md).
Under `interlock: off` no trigger makes a note, so the pair also holds with clean stops and a copy from before A. [W504](bugs/W504.md) is that pair for a run that made no note.

While the log is there and a node has outlived the restart, [a look-back](look-back.md) tells the two apart. So the promise now holds for a node that was paused or lost its keepers, which it did not in 0.5.

## A token that is older than the notes

Run A gives a recorded token at 150.

| Only restarts | A loss |
| --- | --- |
| A stops at 200. | A stopped copy from before A takes its place, and writes up to 200. |
| The primary starts and writes 15 more times. | The same. |

Only a record of A differs, and the ring has dropped it. Any store of bounded size must forget some run, so a longer ring only moves the limit. This is [old-token](bugs/old-token.md).

A row for every run would end this pair, and is the one exception that is a choice. The note is made inside an application's transaction, which may roll back and must wait for no other. That is why it is in sequences, of which each run takes six.

## The choice

`LOST`, since the other answer is an older row. What stands is that a restart never gives `LOST` to a recorded token of the last 15 runs that wrote, but for [H501](bugs/H501.md), whose pair is [H502](bugs/H502.md)'s.
