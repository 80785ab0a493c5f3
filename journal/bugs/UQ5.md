# UQ5: another server under a promoted member's name ended the claim against it

## Found by
An independent tester (a model).

## How it showed
A marked member was promoted and removed. Once a new replica was listed under its name, 198 of 198 reads returned the old primary's row.
Before that, `freshet status` advised `freshet member in` for the removed member, and `freshet doctor`, which found nothing.

## Cause
A claim ([UK7](UK7.md)) had only the member's name.

## Fix
A claim against a marked member has its server's address too. If no member has both, the refusal says to list the server again, or to stop it and run `freshet promoted`.

## Cost
A rival in `Poll`, `Report` and `past/SHARD` has the optional field `Server`; one without it is matched by name. If the promoted member is rebuilt and first answers at another address, the refusal needs `freshet promoted`.

## Test
`TestAnotherServerUnderAPromotedMembersNameDoesNotUndoItsPromotion` failed without the fix. On real processes the tester's script gave no stale read.
