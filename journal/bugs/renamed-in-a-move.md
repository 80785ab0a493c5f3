# renamed-in-a-move: A renamed table takes writes in a released bucket

## Found by
A model, by reading the set-up's SQL. The test then showed it.

## How it showed
Between a release and its take, a cached table was renamed on the old shard. A write to the released bucket was acknowledged there. The take succeeded, and the new owner lacked the row.

## Cause
Tables are cached by name, so `freshet.mend` takes the renamed one's triggers away. The check of [V302](V302.md) runs only in a set-up.

## Why it is open
No fix was tried. To keep the triggers, or refuse the rename, would also affect migrations that swap a table for a new one.

## Test
`TestARenamedTableTakesNoWriteInAReleasedBucket`, which is expected to fail.
