# V405: `LOST` after a plain crash of a database that had come by a dump

## Found by
An independent tester (a model), on real processes.

## How it showed
Tokens with no record got `LOST` after one crash that no node saw. [Recorded tokens](../recorded-tokens.md) had caused it.

## Cause
The position at which the interlock was turned on went with the dump. In a shorter log, all writes lay before it.

## Fix
The next note lowers a position that the log has not reached.

## Cost
None.

## Test
`TestADumpFromALongerLogLeavesNoWriteUnguarded` fails without the fix.
