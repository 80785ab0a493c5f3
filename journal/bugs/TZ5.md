# TZ5: with thousands of partitions, a run of DDL refuses the shard's other tables (open in part)

## Found by
An independent tester (a model), who was asked to break the fix of [TU1](TU1.md).

## How it showed
One cached table had 3,000 partitions, and `GRANT` ran on another 1 ms apart. Nearly all misses and strict reads of a third were refused, and up to a quarter of its hits.

## Cause
Each probe walked the catalog five times: it aimed the sign and took a fingerprint, loaded the catalog, and aimed and took a fingerprint again.
At 3,000 partitions these took 42 to 88 ms, 24 to 39 ms and 128 to 170 ms. A budget lock is believed for 400 ms from a probe's start, so two probes have to fit in that.

## Fix
If the catalog has changed between the aiming and the first fingerprint, the reading after the load leaves the catalog alone. It gives only the upper bound, as it would have after finding another change.

In the tester's script, run side by side at a load of about 70 on 32 cores, refused hits fell from 130 of 517 to 6 of 751. At a load of about 40, no hit was refused, and with 1,500 partitions no read at all.

That left nearly all misses and strict reads refused at 3,000 partitions, since the load alone took most of the time.
We built a lock term that starts at the probe's last reading. With it 5 of 23 misses and 15 of 22 strict reads were still refused, mostly after waiting a second, so it was not kept.
Probes now [read only the partitions that changed](../one-table.md#large-catalogs), and a script like the tester's had no read refused.

**What is left** is a run of DDL in which each statement touches thousands of partitions, as `ADD COLUMN` on their table does.
Nothing more has been tried, and [the stamps](U404.md) have since made such a load about a fifth slower on a store of several shards.

## Cost
The last probe of a run of DDL may give positions from before its load, where a second look would have allowed later ones.

## Test
`TestAProbeThatDDLHasOvertakenTakesOneFingerprint` and `TestManyPartitionsAreNotWalkedWhenAFewChange` fail without the fix. `TestProofsGoOnThroughALongMigrationOfALargeCatalog` is expected to fail.

## A lead that did not hold
A replica that is busy through a migration may never say where a newly published table's old writers ended. But the primary's probe says so.
On running processes, a table that was replaced amid DDL and writes had one miss in 10 s. With an old writer held open it had one every 1.8 s.
`TestATablePublishedDuringALongMigrationDoesNotStayInDoubt` keeps that so.
