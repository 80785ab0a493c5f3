# H403: A backend's crash hid a dump's restore

## Found by
An independent tester (a model), on real processes.

## How it showed
A write that a dump had discarded got no `LOST` from a new node, once a backend had crashed and the primary had restarted.

## Cause
The run had three notes, and only the last two were looked at.

## Fix
One function finds where a run's surviving writes begin, from all its notes.

## Cost
None.

## Test
`TestABackendsCrashHidesNoDumpsRestore` has both kinds of token, and fails without the fix.
