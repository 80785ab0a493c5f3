# Q202: a list broke ties in another order than PostgreSQL

## Found by
An independent tester (a model).

## How it showed
With an enum, or text of a language's collation, in the primary key, a list had the wrong order, and under `limit` other rows.

## Cause
Such columns were refused in `order`, but sorted by their bytes where the primary key ends it.

## Fix
The table is refused with the fix, unless the bytes give the same order, or the column can decide nothing: `where` fixes it, or a unique index rules ties out.

A refused table is usually not streamed. This one is, since an older keeper accepts it under the same fingerprint, and a node with that keeper's catalog would go stale.
To rank labels by their place in the enum was not built: old and new keepers would give one list two kinds of rank.

## Cost
Such lists are refused until the column or the order is changed. That includes the C library's `C.UTF-8`, whose order PostgreSQL leaves to that library.
It can also follow a new enum label that is out of byte order, since the two orders then do differ.

## Test
`TestAListIsRefusedIfANodeCouldBreakItsTiesInAnotherWay`.
