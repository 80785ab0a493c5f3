# Keepers of two releases gave one catalog two fingerprints

## Found by
A model, which compared each mark with def741c's after [U406](U406.md), and then ran both releases together.

## How it showed
While a shard had one old keeper and one new, nodes took their catalogs in turn. A list whose ties only the new release refuses was dropped 707 times in one upgrade of three nodes. The 99th percentile of a plain table's misses was 126 ms, and 7 ms once all nodes were new.

## Cause
The fix of [brief-filter](brief-filter.md) added a column to two kinds of row that the fingerprint hashes. Even a null changes a record's hash.

## Fix
Those two facts are the hashes' seeds, which are zero without them. They are read only under set-up format 5, so the releases also agree on a shard that is taken back to format 4 and keeps its listings.

The same upgrade then dropped that list 3 times, and going back twice. No other table was dropped. In the upgrade, that percentile was under 10 ms.

## Wrong guesses
The mark of a look-up whose `columns` omit its order was suspected first, but it changes only under format 5. Such a look-up, a partitioned table and an enum column were not dropped before the fix either.

## Cost
The facts' query reads `freshet.shard` twice more, which was not timed. On a shard that is taken back to format 4, new nodes rely on the event trigger alone against row filters, as def741c does.

A node keeps the first catalog that it gets under a fingerprint. So, by reading, one that has an old keeper's may not refuse such a list until the set-up has run.

## Test
`TestFactsHashAsInTheLastReleaseUntilTheNewSetUp` runs def741c's query beside today's, and fails without the fix.
