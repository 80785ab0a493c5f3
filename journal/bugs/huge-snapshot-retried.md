# A snapshot that could never fit was told to try again

## Found by
An independent tester (a model), before any release.

## How it showed
A snapshot of 8 MB got `ERR`, but one of hundreds of megabytes got `TRYAGAIN`. redis-py's cluster client retried that for 2.8 s, and reported "TTL exhausted".

## Cause
The size was checked only once all keys had been answered. Past 16 MiB the connection has no room for more rows, so some key was refused first.

## Fix
Each round checks the size of the rows that it has, and that error comes before any refusal.

## Test
`TestASnapshotTooLargeEvenToHoldIsAnError`, in `internal/edge`.
