# N503: A cached page gave each visitor a stranger's `LOST`

## Found by
An independent tester (a model).

## How it showed
A public page had the token of its first user, whose write was lost. A new user got `LOST` after each fetch of it.

## Cause
Callers added the parts of any response. It repeated because a `no-cache` response left out the note of the report.

## Fix
If the response to a `GET` continues another token, `Transport`, a gateway and the script take its parts as open ones, which are never lost. To ignore them would lose a write where a proxy changes the header.
A `no-cache` response keeps the note.

## Cost
After such a page, a session's next read of those shards can wait for a new proof.

## Test
`TestACachedPageGivesNoPartThatCanBeLost` and `TestACachedPageDoesNotPassOnThatALossWasReported`.
