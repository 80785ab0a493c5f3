# smart-shutdown: a smart shutdown never ended beside a healthy node

## Found by
A review (a model).

## How it showed
After `SIGTERM`, a primary or a replica that had served a fill still ran a minute later. It stopped only once the node did.

## Cause
That mode waits for ordinary sessions, and tells them nothing. A node keeps its fill sessions alive.

## Fix
New connections are turned away with SQLSTATE 57P03, and a keeper makes one to each member every 2 s. On that answer it closes its fill connections there. Misses then go to another member.

A pooler's sessions are left to the pooler.

## Cost
A shard of one server refuses misses from the start of its smart shutdown, though applications' open sessions still work.

## Test
`TestASmartShutdownEndsBesideHealthyNodes`, on a lone primary and on a replica. Both fail without the fix.
