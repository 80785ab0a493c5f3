# joined-watch: A Python watch could drop its session's writes

## Found by
An independent tester (a model), by reading.

## How it showed
Only in a test: a watch's row took a session past 32,000 bytes, and its next row removed all parts.

## Cause
The joined parts got the version of the row that caused the join, and a watch's next row replaces the parts of that version.

## Fix
A join takes a version of its own.

## Cost
None.

## Test
`test_a_watchs_row_replaces_no_write_that_was_joined_with_its_last`.
