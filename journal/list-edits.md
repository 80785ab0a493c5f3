# Keeping look-ups current

A write names a look-up's entries for its row's old and new value. A `key` entry gets the row, as a plain table's does.
A cached list, or a `key` with a `where`, is **edited in place**, and stored with its JSON ready to send.

## The problem

Removing a list at each write would be right, and simplest. But the lists that are written are the ones that are polled. A fill of twenty rows costs
five permits, so 40,000 writes a second could ask for 200,000 of the store's 256,000, for one look-up. That is reasoned, not run.
A prototype measured 83 µs of a replica's CPU for such a fill, and edits cut its fills from 25,857 to 2,303 in 10 s.

## What is stored

An edit needs each row's primary key, its place in the order, and its extent. A hit needs none of them. Only the last option was built.

| Option | Verdict |
| --- | --- |
| Rows apart, joined at each hit | A hit copies twenty pieces, and a local reader needs a parser that survives torn bytes. |
| Only the array, parsed at each edit | Free for hits. But `columns` often leaves out the key or the order, and each node would need the types, to parse and compare every row. |
| The array, then an index | A hit reads one length. The decoder makes bytes that compare as their values do, so a node knows no types. |

The index takes about 22 bytes a row for a time and a ten-digit id. Fills and edits share one writer, so equal rows give equal bytes, which the monitor relies on.

An edit is worked out under the read lock, and the result is stored as a streamed row would be. So no reader sees half of a commit, and rows and lists share the code that sets bounds.

## What it costs

The machine had a load average of 125 to 190 on 32 cores, so times are high, and only comparisons count. There are 100,000 lists of 100-byte rows, read at random. Each range is of three runs
of `BenchmarkHitOnAList` and `BenchmarkEdit`.

| Rows | A hit, over one on a row of that size | The same for a local reader | An edit on a node |
| --- | --- | --- | --- |
| 1 | | | 0.7 to 1.0 µs |
| 5 | 1.00 to 1.01 | 1.00 | 1.1 to 1.3 µs |
| 20 | 1.00 to 1.01 | 1.00 | 3.0 to 3.9 µs |
| 100 | 1.00 to 1.01 | 1.00 to 1.02 | 12 to 13 µs |

The floor for an edit is about a hit, which also fetches the whole entry: 1.3 µs for twenty rows. The rest is spread over parsing, searching and writing the index.
Splicing runs of rows might halve it. At 40,000 edits a second that would save a twentieth of a core, so it was not tried.

Plain tables, before and after. These are the best of many short rounds, in each of three to six runs.

| | Before | After |
| --- | --- | --- |
| Decoding a commit of one row | 927 to 1,120 ns | 916 to 1,191 ns |
| Applying a change | 409 to 568 ns | 401 to 558 ns |
| A hit in a batch | 69 to 100 ns | 72 to 79 ns |

Two measurements misled. With all rows stored before all lists, a list's hit seemed up to 1.17 times a row's, and storing them in turn removed that.
Run one after the other, applying seemed a third slower three times out of three. Run side by side, six times, it did not.

## A unique key with a `where`

The plan was to make such an entry nil when a row with its key fails `where`. That is wrong. With a unique index on a rider's active trip only, rating an old trip names the same key.

| Design | Absorbed | Origin reads a second, for a shard |
| --- | --- | --- |
| Nil only if the old row is known to have met `where`; otherwise remove the entry (48f742f) | 96.54 to 96.56% | 83 to 84 |
| Store the row with its primary key, and edit it as a list of at most one (30b06e9) | 97.58 to 97.65% | 65 to 67 |

These are three pairs of runs of `tramline-lookups` at scale 0.05, side by side, with no violation. All six missed its latency targets on that crowded machine.
Under an index identity the old row has no `where` column, so the first design refilled at every such write. The second needs no old value but the keys, and took code out of the decoder.
An edit that puts a row says all about such an entry, so it is stored even if none was cached.

## Other histories that the design had missed

- **A table in doubt gets no edits.** While the log may lack some of its changes, the keeper puts a floor at the end of each piece of feed. A row from before that floor is still right.
  A list is not, and an edit in the piece's last commit would have lifted it to the floor for good. Such edits now remove their lists.
- **An identity with the list's columns but not the primary key** hides a change of that key, and would leave the row in its list twice. The change is then keys-only.
- **A row that is older than its look-up's column** has fewer columns in the physical log. A scout reads that as NULL, unless the column was added with a default. Naming the whole table instead
  would have been safe, but would happen at each write to an old row.

## How it is checked

- `model/list` edits lists at random against a naive table. It also fails if an edit gives up where it need not.
- `postgres/fill/edited_test.go` makes 400 random commits under each of two identities, and compares five look-ups with real fills after each, byte for byte.
  Its sort keys include infinities, years BC, ties, and text that differs only in case or a trailing space. It passes on PostgreSQL 16, 17 and 18.
- Each of the 15 switches in `model/flaw/edit.go` was turned on, and failed at least one test of its package or of the stream. Applying edits one by one has no switch, since no code could do it.
