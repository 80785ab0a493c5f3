# mover-confirm: a mover of the last release could not call `freshet.confirm`

## Found by
An independent tester (a model), as a lead.

## How it showed
After the upgrade, a role with the last release's grants was denied the call that `freshet status` prints for a bucket in doubt.

## Cause
The upgrade passed the role's rights on to the new table `freshet.released`, but not to `freshet.confirmed`.

## Fix
It grants both. A move writes to no other new table.

## Cost
None.

## Test
`TestSetUpFormat2IsServedAndUpgradedInTheMiddleOfAMove` now calls `seize` and `confirm` as that role, and was denied without the fix.
