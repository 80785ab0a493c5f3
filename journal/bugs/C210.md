# C210: `Commit` failed under `PGSSLCERTMODE=require`

## Found by
An independent tester (a model).

## How it showed
Every call gave `ErrNotCommitted`, and blamed the release of pgx.

## Cause
The connection in memory that replaces a committed transaction parsed its settings, and overrode the environment's one by one. That one was missing.

## Fix
It parses nothing. It takes a copy of the real connection's settings and empties every exported field, so a new setting of pgx needs no line here.

## Cost
None.

## Test
`TestNoSettingOfPgxKeepsATransactionFromBeingMarked`.
