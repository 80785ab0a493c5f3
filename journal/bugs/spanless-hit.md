# A hit's answer to a snapshot lacked its span

## Found by
The packages' tests of snapshots, before any release.

## How it showed
A snapshot that needed a hit from another node was refused with "malformed frame: span".

## Cause
93a7ba17 rewrote the line that builds a hit's answer, from a version that had no spans. It sent the bare token.

## Fix
The answer has the span again.

## Test
`TestTheShortCutForHitsRepliesAsTheLongWayDoes`, in `internal/edge`; "no snapshot is torn", in `clients/node/test/snapshots.test.ts`, and its twin in `clients/python`.
