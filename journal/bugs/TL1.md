# TL1: an edit of the members forgets a standby that has left (open)

## Found by
An independent tester (a model), who was asked to break the fix of [TH3](TH3.md).

## How it showed
An unlisted standby was promoted, and reads were refused. After a reload that added another replica (2 runs of 2) or renamed a member (3 of 3), plain and strict reads gave the old primary's rows.

## Cause
Standbys are counted, not matched. While one is missing, `listedSince` takes any added member for it. The renaming was [TL3](TL3.md), and is fixed.

## Fix
None was tried. Two are left: let no edit end the refusal unless the added member answers as a primary, or remember the names of the connections that left.

## Cost
None.

## Test
`TestAnotherReplicaIsNotTakenForAStandbyThatHasLeft` is expected to fail.
