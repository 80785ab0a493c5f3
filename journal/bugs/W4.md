# W4: rows depended on output settings, `money` had the wrong scale, and a table's access method was ignored

## Found by
An independent tester (a model).

## How it showed
With `PGTZ` set, or `datestyle` in a URL, streamed rows differed from filled ones. Yen were 100 times too small. The access method was found by reading.

## Cause
The server ignores the case of a setting's name, so two spellings competed. `money` was printed with two decimals whatever the locale. The fingerprint lacked `relam`.

## Fix
Names are put in lower case before ours override them. `money` is refused unless the database's currency has two decimals. The access method is in the fingerprint, and any but `heap` is refused.
Those came with 8e69c2d. N11 also keeps such a table out of the publication.

## Cost
Two more kinds of table are refused.

## Test
`TestNeitherTheURLNorTheEnvironmentChangesHowValuesPrint` and `TestWhatTheStreamCannotConfirmIsRefusedByName` each failed with their rule taken out.
`TestMoneyIsRefusedWhereItWouldBePrintedWithOtherDecimals` skips its refusals on a machine with no Japanese locale, as ours. The tester's script, which builds one, holds.
