# K9: reads stop when a primary dies in the middle of a WAL record

## Found by
A review (a model).

## How it showed
Under `acks: quorum`, every read was refused until the promotion. That follows about one crash in 184 under a flood of writes.

## Cause
The replicas hold part of a record that they cannot replay, so the position of every proof lies past what any stream can reach.

## Fix
Since 8e69c2d a scout shows that no commit lies in that part. **Open** where `pg_hba.conf` allows no scout: SQL cannot show a role without that right what the part holds.
The refusal used to say that the stream was behind. It now names the cause, and the restart or promotion that ends it.

## Test
`TestReadsGoOnWhenThePrimaryDiesInsideARecord`. `TestReadsGoOnWithoutScoutsWhenThePrimaryDiesInsideARecord` is expected to fail.
