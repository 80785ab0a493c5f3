# UK7: a new keeper forgot that a marked member had been promoted

## Found by
An independent tester (a model).

## How it showed
A member was marked out and promoted, and reads were refused. Its address then went dark, a third node stood in, and 1,108 of 1,234 reads returned the old primary's row, strict ones too. On two nodes, a reload or a rolling restart did the same.

## Cause
Only the keeper that saw the promotion knew of it. The same held for the other refusals that rest on a second primary: a marked member that is suspected, a member in service
that can acknowledge writes under `acks: quorum`, and a primary that has come back with another history.

## Fix
Keepers report each such *rival*. Nodes pass the list to every keeper, and etcd keeps it in `past/SHARD`, from where a keeper on trial reads it. A claim ends when the member's own answer refutes it,
its mark changes, or the shard's history moves on. `freshet promoted` turns a marked member's claim into a record that it is disowned, which prevails over what a keeper that missed the command still says.
A mere suspicion is not handed down, and lapses a second after its keeper stops reporting it.

An announced promotion needs no such record. Under `acks: primary` every member must answer anyway, and under `quorum` the announced member acknowledges nothing without a witness.

A first version took a member that a new keeper had not yet probed for one that answers, and so dropped the claim until the next poll. The tests below caught that.

A keeper that cannot reach the member serves until it is told, which takes the other keeper or etcd. Without etcd, a restart forgets the list. Both are part of [K1](K1.md).

## Cost
`Poll` and `Report` have a new field, and `past/SHARD` an optional one. A stand-in, a restart or the member's removal no longer ends these refusals; the command that they name does.
A keeper that is cut off from the member alone keeps its claim after that is rebuilt, so reads are refused again if the member then goes down.

## Test
`TestAMarkedMembersPromotionBindsKeepersThatCannotReachIt` runs on real processes, and failed without the fix. `hearsay_test.go` has the rules.
