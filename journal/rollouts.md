# Whose file is the cluster's?

**Problem.** The store's settings live in etcd, and every node also has them in a file. A file was published only if it had been edited since *that
node's name* last loaded it, so that an old file undoes nothing. A Kubernetes Deployment gives every process a new name. A changed `origin_limit`
never took effect, a column taken out of `columns` was still served, and nothing said so.

A node with a new name and a different file is either the start of a rollout or a stale machine. By itself it cannot tell.

| Option | Verdict |
| --- | --- |
| Publish any file that the cluster has never had | One mistaken canary changes every node at once, and so does a file from before the cluster's memory. A rollback would never take effect. |
| Compare modification times | A mounted file is as new as its pod. |
| A revision number in the file | Exact, but whoever forgets it is back at the start. |
| **Publish a file once every node has come with it** | Chosen. The change takes effect when the rollout ends. |

Three cases needed more.

- **Narrower `columns`** must not wait, so they are published at once. If the cluster has had that file before, the node refuses to start.
- **After a full stop** the first node is every node. The record of the settings lists the digests of the last 100, so an old file is known for old.
- **A rollback** brings a known old file on every node, and so does a stale machine that outlives the rest. Two rules that counted nodes each undid a change
  ([TC2](bugs/TC2.md)). Nothing tells the two apart, so a rollback that could do harm takes `freshet reload --publish`, and nodes refuse where either guess could give wrong answers ([TF4](bugs/TF4.md)).

Whether an edit came before or after the last change is no longer guessed: see [TC1](bugs/TC1.md).

## Two clusters on one etcd

Under the default prefix they merged, and after a staging node's reload production served staging's rows.

| Option | Verdict |
| --- | --- |
| A cluster's name in the file | It has a default, or is copied with the file, as the prefix is. |
| A hash of `auth.peer` in etcd | Lets whoever reads etcd guess at the secret, and must be rotated with it. |
| **Before it writes anything, a node shakes hands with the running ones, and checks that its file names one of the cluster's databases** | Chosen. The first tells different secrets apart, and the second different stores, also when no node runs. |

## An etcd that forgets

When etcd restarted empty, every node registered anew, every slot moved and every shard refilled. Marks were lost. Now each transaction touches one key, whose
version etcd counts, so writers need not take turns. A node that finds a lower count than it has seen keeps its view, and writes its copy of the records back.
If a new node has founded a cluster in the empty etcd meanwhile, the elder wins, but only for a minute: after that it is the returning node that is stale.
The marks of both are kept either way: see [E24](bugs/E24.md).

## Logins

The etcd library logs in for every stream that it opens, and `KeepAliveOnce` opens one for each renewal. With `etcd.user` that was a round of bcrypt twice a
second for each node. Renewals now share one stream, and `TestRenewalsDoNotLogIn` counts the logins.
