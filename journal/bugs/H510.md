# H510: No `LOST` for a database that was replaced while no node ran (the rest is assumed)

## Found by
An independent tester (a model), on real processes.

## How it showed
With the nodes stopped, a database was dropped, restored without schema `freshet`, and set up again. A recorded token got the older row.

## Cause
The new set-up has a new badge, so the old tokens passed for another store's. etcd's account counted only if the server had started since, by a comparison of two machines' clocks, and only for the runs in it.

## Fix
A token is lost if its badge has ever held its shard's place, unless that shard was emptied or removed. Nodes know such badges from what they saw, from all of etcd's accounts, and from the comment of their role.
The set-up lists them there, since a role outlasts its databases and travels with `pg_dumpall`.

A first fix counted an account only on the same servers, to spare [UC3](UC3.md)'s false alarm. That kept a silent loss, and is gone. The wider rule also reports a dump that is restored between two set-ups of one database, which was silent even under running nodes.

## What is assumed
With no etcd, a database that takes a shard's place comes with schema `freshet`.

A node with no etcd starts on a server that has nothing of the old one, or whose set-up may not comment on the role, or on a database with another name (W607). It gets a token with an unknown badge. There are two histories:

1. The token's database was dumped without that schema, and this one has replaced it. The write is gone.
2. This one was made in the same way as a second store, and the session uses both. The write is still in the first.

The file, the server and the token are the same in both. An error for both would fail every session that spans two stores on such nodes, which the manual promises to serve. These were weighed, and not built:

| Design | Against it |
| --- | --- |
| A badge that is a digest of the `url` | Two stores can have one `url`, and a rebuilt shard needs a new badge. |
| An error until the operator declares a second store | It breaks programs that follow def741c's manual. |
| Counting every listed badge whose database is gone | Any second store with copied roles would get [W603](W603.md)'s alarm, and the old database may be kept. |
| A file on the node's disk | A container has none that lasts. |
| The badge in a comment that the dump carries, as on the publication | A second model's attempt to break this proof. Both histories load the same dump, so it only trades the silent loss for [W603](W603.md)'s alarm, and a dump can leave comments out. |
| A mark that the second store leaves on the first, as for [O202](O202.md) | Two stores never touch each other's servers, and in the first history the old one is gone. |

## Cost
UC3 is open again. A set-up after `DROP SCHEMA freshet` gives earlier tokens `LOST`, though the rows may be the same.

## Test
Those of `replaced_database_test.go`, and `TestADatabaseOnOtherServersThatWereAlreadyRunningEndsTheAccountsTokens`, fail without the fix. `TestALoneNodeThatStartsOnAnotherServerEndsEarlierTokens` breaks the assumption with new roles.
