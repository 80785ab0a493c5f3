# UA4: a replica behind an unlisted relay was given another standby's connection

## Found by
An independent tester (a model), who was asked to break the rule of [TL1](TL1.md).

## How it showed
A listed replica followed a relay named `never_promoted`, or had that in its own name. An unlisted standby was promoted, and reads were stale. Doctor did not mention it.

## Cause
The rule assumed that a receiver's connection is among those shown, and ruled out a declared one before it looked at the member's name.

## Fix
A member's name counts even if it declares `never_promoted`. While any standby that does not answer could be a relay, a connection without a slot needs the member's name, or the name that the replica has by default
(`cluster_name` or `walreceiver`), which probes now read. Doctor follows the same rule.

The first version checked only the first claim of a pool. The new property test found a pool that took in a replica behind a relay, at seed 501.

**Still open, as part of TL1.** The role can read neither `primary_conninfo` nor the receiver's peer. So a replica behind a relay, beside a standby with one of its names, looks exactly like a replica that follows
the primary. So does one whose relay is the only candidate. Refusing there would stop a healthy shard at the restart of a replica with the default settings.

## Cost
Beside an unlisted standby, a replica with no slot and an `application_name` that is not its member's is not tied, so its restart needs `freshet promoted`.

## Test
`TestAReplicaBehindARelayIsNotGivenAnotherStandbysConnection`, whose last step is expected to fail, and `TestAReplicaBehindARelayExcusesNoUnlistedStandby` failed before.
