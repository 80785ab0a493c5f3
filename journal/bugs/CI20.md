# CI20: a child escaped the sandbox's pause or kill

## Found by
A reader of the sandbox's code (a model), looking for tests that can fail by chance.

## How it showed
In no test of Freshet that we know of. A paused server could have gone on answering one new connection.

## Cause
The sandbox sent the parent `SIGSTOP` and listed its children at once. A fork that had begun was finished first, and that child was not on the list.

## Fix
It waits until the parent has stopped.

## Cost
None measured.

## Test
`TestNoChildEscapesAPause`, which failed five times of five without the fix.
