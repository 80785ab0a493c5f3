# UA2: a replica that ran before its member's address moved to it was never tied

## Found by
An independent tester (a model), who was asked to break the rule of [TL1](TL1.md).

## How it showed
Its next restart stopped all reads until `freshet promoted`.

## Cause
The roll noted that the member had not made the connection, and held to that when the member became another server.

## Fix
The note names one run of a server. It is made anew after a restart, but not for a server that ran beside the last ([UA1](UA1.md)).

## Cost
None. Notes in earlier records match no run, and are made anew.

## Test
`TestNoHistoryOfRoamingMembersAloneIsRefused` failed before.
