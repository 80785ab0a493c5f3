# renamed-under-a-read: The set-up's read could reach another table of the same name

## Found by
A model, by reading the set-up's SQL. The test then showed it. It was never released.

## How it showed
A read waited for its table's lock while two schemas changed names. It then counted the other table's rows, and ran that one's index condition as the first one's owner, or as the mover.
Checksums and the search for misplaced rows both read that way. The test calls `freshet.ask_owner` itself, with no event triggers.

## Cause
SQL names a table, and PostgreSQL looks the name up again after a wait. Only two kinds of read went through [a checked view](R604.md).

## Fix
Every read that may make a view does so. Any other has a condition that compares its rows' type with the table's. The planner evaluates that before it looks at an index.

A first test paused the read in an event trigger on `CREATE MATERIALIZED VIEW`, and showed nothing: that command's query is parsed before the trigger fires.

## Cost
Three more commands, all undone, for each read as an owner. A set-up beside a swap of tables can fail, and says to run it again.

## Test
`TestAReadGetsNoRowsOrCodeOfATableThatTakesTheNameMeanwhile` fails without the fix.
