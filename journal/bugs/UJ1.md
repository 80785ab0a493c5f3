# UJ1: a column that took a cached column's name could not be read

## Found by
An independent tester (a model).

## How it showed
A table had `columns`. After the usual add, copy, drop and rename of one of them, every read of the table was refused until the next set-up: 3 of 3.

## Cause
Such a table is granted column by column, and a grant goes with its column. The event trigger granted only when it added a table to the publication.

## Fix
It also grants when the transaction has made or renamed a cached column that the role cannot read. A column that an operator has revoked stays so through migrations of other columns, unless one of those needs the grants.

## Cost
One catalog query in each migration of a cached table.

## Test
`TestAColumnThatTakesACachedOnesNameMayBeRead` fails without the fix.
