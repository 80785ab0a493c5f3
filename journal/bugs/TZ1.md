# TZ1: a run of new labels, or of table replacements, refused the misses of the shard's other tables

## Found by
An independent tester (a model), who was asked to break the fix of [TU1](TU1.md).

## How it showed
A script added enum labels 1 or 20 ms apart, or replaced a table again and again. Each miss, strict read and token read of another table was refused until it ended.

## Cause
A table's fingerprint left out only the other tables' relations and columns. All types and all rows of the publication still counted for every table, so nodes rejected each fill.

## Fix
A table's fingerprint has only the types that its key and cached columns are made of, and the publication's rows for its own relations. Each of those rows carries the publication's own `xmin`, so a change of the whole publication still counts for every table.

## Cost
None. During a rolling upgrade, a node takes its fingerprints from a keeper's catalog, as before.

## Test
`TestATablesFingerprintChangesWithItsOwnFactsOnly` fails without the fix. The tester's script (`enum` and `swap`) has no refusal.
