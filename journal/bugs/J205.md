# J205: Patroni's callback named a deposed primary

## Found by
An independent tester (a model).

## How it showed
A paused Patroni was started beside a deposed primary. Its callback named that server. When the true leader restarted, strict reads gave the deposed one's rows.

## Cause
The callback took the role argument of `on_start` for the leader key. It only says that PostgreSQL is not in recovery.

## Fix
Only `on_role_change` gives the operator's word. Any other action runs `freshet promoted --started`, which asks the file's Patroni addresses who has the key.
A file that lists its members has no such address. The command then changes nothing, and succeeds only if a believed record names the member already.

Refusing just the members that the record has deposed was rejected: that list is bounded, and lacks a server that was promoted by hand and never named.

## Cost
Each member needs the new script and binary. Under `members`, a server that Patroni merely starts as its leader, and that the record does not name, waits for a node.

## Test
`TestTheCallbackDoesNotNameADeposedPrimaryWhosePatroniStarts` failed before.
