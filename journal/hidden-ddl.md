# DDL that is flushed and does not yet show

The stream does not mention DDL, and a primary flushes a commit before it shows it. With replicas, the feed waits until a replica's catalog or a look at the primary's locks rules such DDL out.
A lone primary's feed did not wait, and each reader of positions had its own patch for that. Three were wrong: [V805](bugs/V805.md), [V812](bugs/V812.md) and [torn-seed](bugs/torn-seed.md).

## Options

None of the rejected ones was built, so they have no figures.

| Option | Verdict |
| --- | --- |
| The feed waits on a lone primary too | Locks do not tell a stalled commit from a migration that is still running. One long `ALTER TABLE` would stop every table's hits, and each probe would read `pg_locks`. |
| An event trigger logs a message, so that the stream names the commit | Managed services may withhold event triggers. |
| Nodes no longer trust a position because a row came with it | That ends V805, but snapshots of the last commit's rows would wait for a proof. Nodes and keepers also hear of a new list at different times. |
| The feed passes DDL only while no replica can show it, and its position then says nothing of the catalog | Taken. |

## The rule

`keeper/prober/lone.go` answers two questions, from the keeper's list of members and the former ones.

| While | Then |
| --- | --- |
| A replica may show a commit: there are several members, or were 6 s ago, or a writer from that time or from before the keeper's start may be committing | The feed waits for a replica or a look at the locks. |
| A feed may pass DDL: there is one member, or was 2 s ago | Fills come from the primary, and count only if the next probe shows their catalog. A position leaves tokens 2 s after a look at the locks. A replica's stream [waits until the primary shows each commit](bugs/R903.md). |

Both hold for a few seconds after a change of the list.

## What it costs

- If DDL is open on a cached table when a lone primary's keeper starts, or within 6 s of the last replica's removal, that keeper's feed waits until the transaction ends or is seen not to be committing.
- For about 2 s after a shard's second member enters service, misses go to the primary. That also follows the end of marks, since a former list names only the members in service.

## What is left

A node without etcd has no former lists. If its `members` grow from one during such a stall, a replica that replays the commit only then can fill a row before its next probe. This was reasoned, and not shown.
