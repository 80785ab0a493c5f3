# An empty list is judged stale

**Open, and not traced.** It was not tried on real servers.

## Found by
The simulator: seed 23003093 of `TestRandomFaultsWithLookups/changing_copies`, one of about 127,000 histories at 4d37b72e. It fails alike at f5228dbe.

## How it showed
The table is truncated at 4.86 s, and a replica is promoted at 6.11 s. A strict read of `last_trips:4` that begins at 9.24 s returns an empty list.
The judge finds no empty result of that query that includes the truncation of `trips:4`.

## Cause
Unknown. The new primary itself gave an empty list at 8.63 s, so the model may have failed to record that result. That is a guess.

## Test
The seed is expected to fail in `TestSeedsOfOpenBugs`.
