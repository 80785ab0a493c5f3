# F145: A margin on every sequence stopped a shard's reads for good

## Found by
An independent tester (a model).

## How it showed
A job added 1,000 to each sequence. After a node's restart, every probe failed on a note that did not fit its type, and a new set-up changed nothing.

## Cause
The notes of runs were passed on unchecked. Values that did fit were worse: a raised reach vouches for a write that the database has lost.

## Fix
Notes count only while a sequence of constant value is untouched, each is whole and of the right size, and each ends before the next begins. Otherwise they read as a dump's would, and the next write or set-up starts them anew.

| Not taken | Why |
| --- | --- |
| A checksum for each note | Writers make a note together, with no lock and with different positions, so a sound one could fail it. |
| Refusing reads until a set-up | Such jobs run at a failover, and a keeper must then admit the primary. |
| `CHECK` constraints on the tables | The upgrade would lock out every probe while it adds them. |

The set-up also mends values in Freshet's tables that are out of range, or that its other tables contradict, and then notes a restore.

A second tester (a model) narrowed every sequence, as by `AS integer RESTART` or `MINVALUE 1000`. Writes then failed on a value out of bounds, and so did the set-up. It now widens such a sequence, and makes an unlogged one logged.

## What it cannot tell
One value that is changed to another which could be true, such as a bucket's owner, or a reach that stays within the log. A shard that has had a move and loses its list of buckets needs that from a backup, or `freshet.seize`.

## Cost
Each new note, and each load of the notes by a keeper, reads the ring once more.

## Test
`TestNotesThatWereAlteredVouchForNoEarlierToken`, `TestASetUpMendsRecordsThatMakeNoSense`, `TestASetUpMendsSequencesThatCannotHoldTheirValues` and `TestAMarginOnEverySequenceStopsNoReadAndHidesNoLoss` failed before. `TestNoValueOfASequenceStopsTheShard` tries each sequence by itself.
