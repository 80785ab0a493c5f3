# F142: a list stored a column that `columns` left out

## Found by
An independent tester (a model).

## How it showed
A list was ordered by a private column. No reply had it, but the memory that a local reader maps did.

## Cause
An edit needs each row's primary key and place in the order, which were stored as they are. So was the primary key of a `key` with a `where`.

## Fix
If one of those columns is not cached, the entry holds only its JSON, and a write removes it. That begins with set-up format 5, since an older node would try to edit such an entry.

To refuse such look-ups would have broken files that follow the manual. A digest hides no value that can be guessed, and keeps no order.

## Cost
Such a look-up has a miss after each write. Adding the columns to `columns` brings the edits back.

## Test
`TestNoEntryHasAColumnThatIsNotCached`. The stream's test of edits now caches those columns, and the random one has lists with and without them, under both formats.
