# UG4: a server that a member's address had left was not watched if the address was dark in between

## Found by
An independent tester (a model), who was asked to break the fix of [UA1](UA1.md).

## How it showed
A member's address led nowhere for a second, and then to another running replica. The primary wrote nothing. The first replica was promoted, and reads were stale.

## Cause
After a time without answers, the keeper left it to the old server's slot to show that it was alive. A slot shows nothing while there is no log to confirm.

## Fix
When the address leads to a server that is known to be another, the old one's connection is a stranger's unless it has fallen silent.

## Cost
If a replica's host dies under an idle primary, and its address moves to a running replica while the connection lingers, the shard needs `freshet promoted`.

## Test
`TestAServerWithASlotIsWatchedThoughTheAddressThatLeftItWasDark` failed before.
