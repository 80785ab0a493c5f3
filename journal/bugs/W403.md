# W403: a snapshot took writes if its source's set-up came by a Unix socket

## Found by
An independent tester (a model).

## How it showed
A copy at another address acknowledged a write, and a strict read gave the older row.

## Cause
[M203](M203.md)'s second fix recorded only the address of a run's first writer.

## Fix
The triggers' test also asks whether the session's address is known, and records it if not. Three are kept.

## Cost
Under a lesser role's set-up, each row written by TCP reads one more sequence.

## Test
`TestAnyWritersAddressIsRemembered` failed before.
