# V303: Reading a table as its owner refuses three commands

## Found by
An independent tester (a model).

## How it showed
The set-up fails for a member of the table's owner without the `SET` option. A superuser's `freshet.digests` fails in a read-only transaction, and for a table with forced row security. The tester saw a release fail for such a table too.

## Cause
Since [F136](F136.md), these read through a materialized view that belongs to the table's owner.

## Fix
- Under forced row security, the owner reads through a view that belongs to the caller, since policies go by a view's owner. The view is never committed.
- A member without `SET` cannot give the owner a view. It adds statistics whose expression runs the query, and starts `ANALYZE`, which plans that as the owner under the same restrictions.
  The first try recursed without end, since the query's own plan evaluates the expression too.
- A read-only transaction can make neither object. It reads directly, after the check that nodes and movers make. That had to wait until [its race](owners-code.md) was closed.

## Cost
Without `SET`, the read holds up `VACUUM` and migrations of the table.

## Test
`TestAMemberOfTheOwnerNeedsNoRightToSetItsRole` and `TestForcedRowSecurityHidesNoRowFromARoleThatBypassesIt` failed before. So did `TestASuperuserGetsDigestsInAReadOnlyTransaction`.
