# W813: a default of 3 kB dropped every row (open)

## Found by
An independent tester (a model).

## How it showed
A column was added with a constant default of 3 kB, and all 2,000 cached rows refilled. The manual says that a default under 4 kB drops none.

## Cause
`details.sql` takes any compressed `attmissingval` for [too large](large-default.md), and PostgreSQL compresses one from about 2 kB on.

## Fix
None yet. Judge a compressed value by its size when unpacked. To print it first would do, but a few compressed kB can have a text of many MB, in a query that proofs wait for.

## Test
`TestADefaultOfThreeKilobytesDropsNoRow` is expected to fail.
