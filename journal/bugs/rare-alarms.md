# rare-alarms: Two histories give LOST though no write was lost (open)

## Found by
The simulator, once each in 37,500 runs. Both show at 2cac944.

## How they showed
1. `TestRandomFaultsWhileTablesAreDropped -seed 5300926`. A replica is removed from the list and promoted, and etcd is restored. Under a doubted record, a keeper that still lists it adopts its timeline.
2. `TestRandomFaultsAfterAnUnevenCrash -seed 5301679`. A quorum's primary restarts, and fails over within a second. The cause has not been found.

## Why it is open
A promotion that takes no writes is left out of the shard's history only while the record is believed. With a doubted one, naming goes by the history that the keeper has adopted, so both rules have to change together. That was not tried.

## Test
`TestNoRareHistoryGivesAFalseLost` is expected to fail.
