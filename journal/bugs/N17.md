# N17: rueidis cached rows after all

## Found by
An independent tester (a model).

## How it showed
`DoCache` with a static TTL gave a cancelled trip as live 10 s later.

## Cause
The node refused `CLIENT CACHING YES`, and answered the `GET` behind it. rueidis never reads the first reply.

## Fix
The command behind a `CLIENT CACHING` is refused too.

## Cost
None.

## Test
`TestAReadThatTheClientWouldCacheIsRefused`, which got the row before. The tester's case holds with rueidis 1.0.80.
