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

## The rules

| The file | Is published |
| --- | --- |
| Had the cluster's present settings, and has been edited since | Yes, whatever it says |
| Had other settings, and has been edited since the last change | Yes, unless it is old or loosens |
| Changed while its node was stopped, and so did the cluster's settings | No |
| Is on a node with a new name | Once every node has it, unless it is old, or loosens what edits in place have added since the last rollout. It may leave out any member that is marked out. |
| Is old, and has replaced as many nodes as there were | Yes, unless it loosens, or has a table that the cluster lacks. After an edit in place, only if it does no more than bring back members, `acks: primary` or the interlock. |

A file is *old* if the cluster or any node had its settings before the last change, or if it has a table, a `relation` or a look-up's definition that the cluster has given up.
It *loosens* if it leaves out a shard or a member in service, marks such a member `out`, declares `acks: quorum`, turns a shard's `interlock` off, or caches more columns.

A file *contradicts* the settings if it has a member in service that they do not, `acks: primary` where they have `quorum`, a shard's `interlock` where they have it off, or another `relation`, `reference`, `key`, `by`, `where`, `order` or `limit` for a table.
Where it may also be the newer, every node refuses reads, and names the node that has it:

| Case | Example |
| --- | --- |
| Every node's file came after the settings, and none can be published | A rollback of a `relation` has ended, a rollout has swapped out a member that an edit in place added and that is not marked out, or only stale machines are left |
| By its modification time, unless that is before 2020, the file was written before the first node filled an empty etcd, and the settings are still that node's | etcd was lost while no node ran. Leaving out a table counts too. |
| The settings are still those of the node that filled an empty etcd, and the file has another `relation`, or lists a primary that they lack | The same, with a file of any date. So make a cluster's first change by an edit and reload if it is of this kind: a rollout refuses reads until it ends. |
| The file was published in another etcd | The settings were changed on both sides of a move. Leaving out a table counts too. |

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
