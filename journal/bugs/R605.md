# R605: Under the chart, a literal database password started no node

## Found by
An independent tester (a model).

## How it showed
With `database.password: {value: TEXT}`, each pod exited with "give only one of env, file and value".

## Cause
Helm merges that map with the default one, which names a file.

## Fix
The chart drops the default's file beside another source. A list as the default would do too, but a pod of def741c that restarts during an upgrade could not read it.

## Cost
None.

## Test
`TestAGivenPasswordReplacesTheDefault` failed before.
