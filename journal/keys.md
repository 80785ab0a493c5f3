# One spelling for each key

A table that is partitioned by time must have the time in its primary key, and such keys were refused. The difficulty is spelling. A reader, a writer's
token, the stream, a scout and a fill must all arrive at the same bytes, or a change misses its entry.

| Type | Chosen | Rejected |
| --- | --- | --- |
| Dates and times | As in the row's JSON, so a key can be built from a row. Among several columns the colons are escaped, as in text. | `20240229T100000Z` needs no escapes, but is a third format to learn. Microseconds since 1970 cannot be read in a log. |
| `bytea` | Hexadecimal | Base64, as in rows, has several alphabets, and PostgreSQL breaks it into lines. |
| Enum | The label | Its oid differs between shards. |

A read in another spelling is refused with the right one. A token for one covers the whole shard, which is always right.

**Enums needed two more rules.** A cast of an unknown label is an error, and would fail a whole batch of fills. So the fill picks the label from the
type's list, and finds no row. And `RENAME VALUE` waits for no writer, so an open transaction's change arrives under the old key. Dropping the table's entries is not enough:
`TestAWriteThatStraddlesTheRenameOfAKeysLabelIsNotMissed` then served the old row. A change to a key's labels therefore counts as publishing the table anew, which
waits for its writers. That makes even `ADD VALUE` cost a refill, since a label can be added, written and renamed between two probes.

**Routing for each table** shares the store's buckets, so that ownership and moves stay one list. The set-up records a digest of each table's routing, and a node
refuses a table that it would route otherwise. Without that, tokens and moves could check one routing while reads followed another.
