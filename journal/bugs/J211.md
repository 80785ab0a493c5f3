# J211: A primary's crash under Patroni empties a quorum shard (open)

## Found by
An independent tester (a model), on real processes.

## How it showed
Patroni restarted a crashed primary as a standby, and promoted it. None of 300 untouched rows was a hit afterwards. No answer was wrong.

## Cause
Traced with a build that logs the caller. The node follows the new timeline with its entries intact. A keeper then reports the primary's new run as `Lost`, and `adoptIncarnation` starts over. Why the keeper judges so is not traced.

## What was tried
No change yet.

## Test
`TestRowsOutliveACrashOfAPrimaryThatIsPromotedAgain`, which is expected to fail.
