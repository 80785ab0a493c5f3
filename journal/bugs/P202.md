# P202: a quorum of two served no miss once a member was lost

## Found by
An independent tester (a model).

## How it showed
The primary of a pair was killed, and the replica was promoted and admitted. For 30 s every miss was refused, since no keeper held the origin budget.

## Cause
A majority of two members' locks is both. The named primary's lock could stand for all only under `acks: primary`.

## Fix
It does so wherever a keeper needs every lock, since any other keeper then needs that one too.

## Cost
Such a shard's keepers read etcd while a member is silent.

## Test
`TestAQuorumOfTwoSpendsWhileOneMemberIsLost` failed before.
