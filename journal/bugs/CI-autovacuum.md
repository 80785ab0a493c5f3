# Tests of one server failed if autovacuum came during them

## Found by
A model, which ran the tests of `internal/postgres` with `autovacuum_naptime = 1s`. With the default, a new server's first `ANALYZE` came after 60 s, so only a slow run meets one.

## How it showed
| Test | Failure |
| --- | --- |
| `TestALookupThatTheStreamKeepsCurrentIsWhatAFillGives` | A fill rightly gave up on a lock, which only a vacuum that shortens the table could have held. |
| The two tests that use `ReplayBesideReceiver` | Replay never reached the archive. It is delayed at the first commit, and `ANALYZE` makes one. |

Both causes are by reading.

## Cause
The tests were wrong: they take themselves for the server's only user. A dozen others had turned autovacuum off, one failure at a time.

## Fix
`pgtest.Start` turns it off, as it was in effect in every quick run. The tests of whole nodes, in `test/e2e` and `test/chart`, keep it.

## Cost
A test of a package no longer meets autovacuum by chance, as one did in [Z402](Z402.md). One that wants it must set it.

## Test
The same tests, with the short naptime.
