# O205: tokens failed during an upgrade's set-up

## Found by
An independent tester (a model).

## How it showed
Beside the set-up that follows format 3, a few token calls failed with `function freshet.owns(integer) does not exist`.

## Cause
A call that is under way goes on in its old text, and the set-up had dropped a function which that names.

## Fix
The set-up drops no function that a write or a token of an earlier format can reach.

## Cost
A few unused functions stay in an upgraded database.

## Test
`TestAnUpgradeKeepsWhatAWriteOrATokenUnderWayMayCall` follows the old functions' texts. `TestFormat4IsUpgradedWithNoFailedWriteOrToken` runs this upgrade under load.
