# N408: A shared cache's 304 made a caller drop its token

## Found by
An independent tester (a model), on real processes.

## How it showed
A user fetched a public page after a visitor with no token had had it revalidated. The script then dropped the user's token, and missed the user's own write.

## Cause
A response to a request with no token had no `Freshet-Token-Replaces`. A 304 updates only the headers that it has, so the cache paired the user's digest with the visitor's token.

## Fix
The two headers always go together.

## Cost
About 40 bytes in such responses.

## Test
`TestARevalidatedResponseReplacesNoOtherCallersToken`, which failed before.
