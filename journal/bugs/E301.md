# E301: a list over many partitions was never served

## Found by
An independent tester (a model).

## How it showed
A list by rider, on a table with 1,100 daily partitions, had every miss refused: the permit ended before the member ran the query.

## Cause
A wide table's lookup is planned for each key, on the assumption that the key picks a partition. This one does not, so planning alone outlasted the permit's 40 ms, which was tested afterwards.

## Fix
Such a lookup gets a transaction of its own, and its permit is tested against that transaction's start.

A plan for any key was not tried: it still opens every partition, and a pooler keeps none.

## Cost
A round trip for each such key. Its rows are read as long after the permit as the planning takes, for one lookup on each connection at a time. The planning is not charged.

## Test
`TestAListOverAllPartitionsIsFilledThoughPlanningOutlastsItsPermit`.
