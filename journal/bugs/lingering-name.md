# lingering-name: A replica's lost connection voided the quorum

## Found by
The fix of [K8](K8.md) listed it as a cost. It was reproduced in the ledger, and not on a real store.

## How it showed
A replica lost its link, and its sender lingered on the primary. The shard acted as under `acks: primary`. If the primary died meanwhile, reads were refused although both replicas answered. No answer was wrong.

## Cause
The old connection looked like another server's under the member's name.

## Fix
The ledger pairs a member's receiver with the primary's sender once both have lasted a second. When that receiver ends, its sender is ignored for two minutes. A keeper that never saw the pair cannot tell it from a borrower, and still voids the quorum until it ends.

## Cost
A server that borrows the name of a member which follows another was never noticed. It now stays so for two more minutes after that member reconnects.

## Test
`TestAQuorumOutlivesItsPrimaryWhileAMembersOldConnectionLingers` failed before. The other tests in `linger_test.go` hold what must still void the quorum.
