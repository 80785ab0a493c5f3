# N19: Under `quorum`, a mark let a lagging replica prove freshness alone

## Found by
An independent tester (a model).

## How it showed
One replica lagged. The primary or the other replica died and was marked out. Reads gave rows over 4 s stale, strict ones too.

## Cause
A proof needs all members in service but one, so the mark lowered that from two to one. The acknowledged writes were on the marked member and just one other.

## Fix
After a mark, a proof needs as many witnesses as before, until a primary has given one together with all members in service. The replicas must then catch up with it, as when a quorum begins.
Having the replicas catch up with any primary is not enough: a deposed one would then prove freshness alone.

## Cost
With the primary dead and marked out, both replicas must answer. With four or more members, a mark while another is down stops proofs until that one is marked too.

## Test
`TestMarkingTheDeadPrimaryOutLeavesBothReplicasNeeded`, `TestMarkingAReplicaOutMakesTheOtherCatchUp`, and a history in `TestBeliefs`, which fails on its first seed with the flaw `mark`.
