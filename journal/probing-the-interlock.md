# What a probe reads of the interlock

**Problem.** A keeper must know at each probe whether the interlock holds, and a promoted server's first write waits for two probes: one that finds it, and one that admits it.
Probes run up to 2,000 times a second, so they can afford almost nothing more.

| What | When it is read | Why that is enough |
| --- | --- | --- |
| The seal | With the fingerprint: when the sign changes, and every 5 s | A change of a trigger invalidates its relation, which changes the sign. Read at each probe it would cost 0.8 to 1.2 ms, and 26 ms with 1,000 partitions, against 0.3 ms for all the rest. |
| Whether a table is guarded or confined | With the catalog, in its snapshot | The triggers are part of the fingerprint, but of no table's version, so a change drops no entry. |
| Closed and leaky | At each probe of a primary, until both are false and it allows no prepared transactions. Then with the seal. | Neither can become true by itself. |
| The admission lock | Only when it is to change, in a round trip of its own | It comes before the catalog is loaded. |

So a steady probe sends no new statement, unless `max_prepared_transactions` is set. In two runs on a crowded machine, on a connection that was open before the promotion,
the first probe after it took 10 ms, and 12 to 13 ms with 1,000 partitions. The one that takes the lock took 1 to 4 ms. A new connection's first probe took 51 to 61 ms, and 260 to 310 ms with the partitions.

**Wrong guesses.**

- The design gave the admission lock the key 1179800393. Probes already hold that one to name their cluster, so an admission would have read as a second cluster. It is 1179800394.
- The design had `doctor` fail without reserved connections, lest held writers shut the admission out. They cannot: a probe is a WAL sender, and takes the lock with `max_connections` used up
  (`TestAPrimaryIsAdmittedWhileHeldWritersHaveAllItsConnections`). Only misses are at risk, so it was first a warning. It is a fault after all, since
  misses that fail in a failover are an outage too. That showed that Patroni 3.0.2 drops the setting, which the warning had let pass.
