# C913: holding a response broke Gin's status and headers

## Found by
An independent tester (a model).

## How it showed
With `client.Middleware` inside a Gin engine, by an adapter, `AbortWithStatus(401)` went out as 200, and JSON as `text/plain`. [J815](J815.md)'s fix had caused it, and no release has it.

## Cause
Gin's `WriteHeader` only notes the status, and the adapter sends `WriteHeaderNow` and `Flush` past our writer. So a held status never arrived in time.

## Fix
Nothing is held from a writer that has `WriteHeaderNow`.

## Cost
Inside Gin, each response asks for strict reads, since we cannot see whether it is whole. Around the engine it does not.

## Test
`TestNothingIsHeldFromAWriterThatSendsItsOwnHead`.
