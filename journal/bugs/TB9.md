# TB9: adding a nullable `money` column dropped all of the table's entries

## Found by
An independent tester (a model).

## How it showed
After `ALTER TABLE trips ADD tip money`, 200 of 200 cached rows were read again. No answer was wrong.

## Cause
The whole catalog was read in the database's own currency, to learn its decimals. The value that old rows have in a new `money` column could then not be printed as in a row.

## Fix
The catalog is read under `lc_monetary = C`, and only the last statement, which asks about the currency, under the session's own.

## Cost
None.

## Test
`TestAnAddedColumnSaysWhatOldRowsHaveInIt` expected all entries to go for such a column, and now expects the values. The fix turned the old expectation into a failure.
