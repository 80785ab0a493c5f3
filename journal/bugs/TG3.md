# TG3: a fill that arrived slowly held its table's lock without limit

## Found by
An independent tester (a model).

## How it showed
Behind a slow link, `ALTER TABLE` waited 14 to 56 s for fills of 3.9 MB rows.

## Cause
CI2's fix renewed a fill's deadline with each kilobyte, and no server timeout ends a backend that goes on writing.

## Fix
Renewals end 5 s after the query was sent, and the connection is then closed.

## Cost
A batch that takes over 5 s to arrive fails.

## Test
`TestARowThatTakesTooLongIsGivenUp`, whose fill lasted ten seconds without the fix. The tester's script was not run again.
