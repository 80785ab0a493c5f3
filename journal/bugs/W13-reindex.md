# W13: absences outlived the `REINDEX` that brought their rows back

## Found by
An independent tester (a model).

## How it showed
After a collation had changed and the index was rebuilt, 1,967 of 2,000 rows still read as absent.

## Cause
A rebuilt index changes no row, and was not in the fingerprint.

## Fix
The file of the key's index is part of a table's version. A new one drops the table's absences. It came with 8e69c2d.

## Cost
Absent rows are read again after a `REINDEX`.

## Test
`TestAChangeOutdatesOnlyTheEntriesThatItCanMakeWrong` failed for both kinds of `REINDEX` with the file taken out.
