# J209: Stock clients left a zone that had a node

## Found by
An independent tester (a model).

## How it showed
With 1, 3 and 2 nodes in three zones, rueidis sent half of its reads out of the first.

## Cause
It heeds only a master's team, and there were more teams than that zone had nodes.

## Fix
A team that lacks a zone also names one of its nodes. Fewer teams would do too, but valkey-glide's defaults use one node of each.

## Cost
None.

## Test
`TestEveryRangeNamesEachZoneHoweverUnevenTheyAre`.
