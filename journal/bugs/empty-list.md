# A replica of a hidden twin vouched for the primary's log

## Found by
The simulator: seed 23003093 of `TestRandomFaultsWithLookups/changing_copies`, one of about 127,000 histories at 4d37b72e. An independent reader (a model) traced it.

## How it showed
A strict read returned an empty list, and missed a commit that was acknowledged 0.3 s before it. The judge's message named an earlier version, a `TRUNCATE`, so the judge was suspected at first. It now names the last version with that result.

## Cause
1. Under `acks: quorum` and `interlock: off`, B is promoted out of reach. The old primary A is promoted at the same position, and is named.
2. Replica C follows B, and the two acknowledge writes.
3. C was kept out of the quorum only while B was *unheard*. Once B answered, C's position counted as a place in A's log, where a scout found no change.

## Fix
Past a fork, a replica is a witness only once it is verified, or while the primary lists it by name. Nothing that B says or fails to say counts (`proof/upstream.go`).

The first patch asked only whether some member had a connection that could be C's. Reading it again gave three more histories, in which B has become a standby and C even passed for verified:
B still supplies C; A has an unlisted standby, which is taken for C; or both, while B has turned to A. So only connections to the primary or to a verified replica count, and an unverified standby of this history may be a twin.
Nor does C become a witness when A is gone. The simulator showed none of these, and they were not run on real servers.

## Cost
After a failover, a replica that does not use its member's name joins the quorum only once it is verified.
In a cascade with no names and steady writes, neither replica was verified on real servers, where 0.5 verified the last. The primary then serves the reads, and the status asks for names.

## Test
`TestATwinsAnswerDoesNotMakeItsFollowerAWitness` failed 26 of 50 seeds before, and 29 of 50 if B returns as a standby. The flaw `twins-log` removes the rule.
`TestTheSeedThatReadAnEmptyListFromATwinKeepsThePromises` replays the seed, and `proof/twins_log_test.go` has the later histories. All failed before.
