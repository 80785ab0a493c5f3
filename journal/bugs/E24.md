# E24: an emptied, restored or replaced etcd lost marks and bypass

## Found by
A review (a model).

## How it showed
The release's manual said so. Nodes then learnt to put their records back, but four more ways remained, which tests showed:
commands given on both sides of a move to another etcd, a command given to a node that had started in an empty etcd, a node that came back after a minute, and a founder's clock that was slow.

## Cause
One set of records won whole, by its total count of changes or by the founders' wall clocks.

## Fix
Each mark has a count of its own, which outlasts it. Where two sets meet, the higher count of each stands; in a tie a member is in and a bypass on.
A lease in etcd says whether a new set is young enough to give way. One that holds only a file which the cluster has had gives way at any age.

Closing the old etcd to commands during a move was the other idea. It needs a command to reopen it, and does nothing for the other three ways.

The settings themselves are not merged. If both sides changed them, one side's stand, and the other's file shows as old. If it contradicts them, the nodes refuse: see [TF6](TF6.md).

## Cost
One small record for each mark that has ever been set.

## Test
The first four tests of `cluster/decisions_test.go` failed on the commit before the fix. `TestTheLossOfEtcdsDataChangesNoView` failed when marks were not put back.
