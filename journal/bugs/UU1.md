# UU1: builds that printed the same formats refused each other

## Found by
An independent tester (a model).

## How it showed
The manual's rolling upgrade from f17c7ed failed, since the new node exited at its handshake: 3 of 3. The upgrade from c2c423e was not affected.

## Cause
Fixes had added fields to the messages between nodes, and left the protocol's number at 2. The handshake also compares a hash of the messages' types, which `freshet version` does not print.

## Fix
The protocol is 3, and a test ties that hash to the number.

## Cost
All nodes must stop before the new ones start, as they had to.

## Test
`TestTheProtocolsNumberFollowsItsMessages` fails without the fix.
