# TC9: `doctor` was silent about a claim at the epoch of a release

## Found by
An independent tester (a model).

## How it showed
After `seize` on the new shard the bucket was refused, and `doctor` found no fault.

## Cause
Nodes count neither side of a tie. `doctor` looked only for a lower epoch.

## Fix
It reports the tie, and a release that only etcd remembers. While a shard does not answer it no longer advises `seize`, since that shard may have the rows.

## Cost
None.

## Test
`TestDoctorNamesTheFixForAClaimAtTheEpochOfARelease`, which got no finding without the fix.
