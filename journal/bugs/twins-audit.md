# twins-audit: A twin's write below the fork passed for housekeeping

## Found by
The simulator, as soon as it modelled audits: seed 223 of `TestRandomPromotions`.

## How it showed
1. A crashes. B is promoted to timeline 12, and soon C to 13.
2. A starts, promotes itself to another timeline 12, and takes a write at a position below C's fork.
3. Proofs go on, and the writer reads an older row.

## Cause
The [audit](housekeeping.md) took A for timeline 12's own primary, and looked only past the fork.

## Fix
It also looks at all that a server gains from the first reading on.

## Cost
None.

## Test
`TestAnAuditFindsAWriteOnAServerWhoseLogEndsBeforeTheFork` failed before.
