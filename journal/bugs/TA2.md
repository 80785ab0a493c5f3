# TA2: a copied slot skipped an acknowledged commit

## Found by
An independent tester (a model).

## How it showed
The replicas' links stalled inside a commit record, and the keeper that streamed from the primary froze. Its successor copied its slot. Every node then served the old row, to strict reads too.

## Cause
A keeper confirmed a replica's receive position, which can lie inside a record. A copy claims every commit that ends after that position, but PostgreSQL skips each whose record begins before it.

## Fix
The receiver confirms only positions that the stream has reported, at which a record ends. It keeps a thinned list of them. Slots that obey this have a prefix of their own, and no others are copied.

Halving the list whenever it was full was the first idea. With confirmations always late, that would have left none old enough to confirm.

## Cost
A slot may stand about 0.2% of the unconfirmed log further back.

## Test
`TestACopiedSlotBringsTheCommitThatItsOriginalWasAllowedHalfOf`. Without the fix the copy started 8 bytes before the commit's end, and left it out.
The simulator's slots stand only at records' ends, so it has no such history.
