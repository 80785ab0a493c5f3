// Package freshet is the Go client of Freshet, a read cache for sharded PostgreSQL.
//
// A key is "table:primary-key", and a row is a JSON object. A look-up is a table whose key is of other
// columns, and may give a list of rows: see [DecodeList]. There are three kinds of read:
//
//   - [Client.Get] reflects every write acknowledged more than 2 s before it began.
//   - [Session.Get] also reflects the session's own writes, and never goes backwards.
//   - [Client.GetStrict] and [Session.GetStrict] reflect every acknowledged write.
//
// A read that cannot keep its promise fails instead, and [Retryable] says whether to try again.
//
// Writes go to PostgreSQL. Make them with [Session.Write], and carry the session to
// another process with [Session.Token] and [Client.ResumeSession], or with [Client.Middleware].
//
// Make one [Client] for the whole process: concurrent reads share its connections and system
// calls, and it steers them around failed nodes.
// Only a process that reads over a million keys a second needs several.
//
// # Which node answers
//
// Any node's answer keeps every promise, so the application need do nothing when one fails.
//
// The nodes form groups, each of which holds every key. A client reads from the group of its Local node,
// or else from one in its Zone, or else from any. Clients without a Local node spread themselves over the
// groups within about 30 s, and leave their zone only while its groups are mostly down or over 85% busy.
//
//   - If a node dies, its reads go to another at once. It is dialled again every 150 to 600 ms.
//   - If a node is silent for HedgeAfter, the client asks another, and avoids the first until it speaks.
//   - If a node is slow, the client asks another too, for at most one read in ten.
//   - If a node refuses a read, the client asks one other, for as long as that tends to help.
//   - If every node is gone, reads wait until their deadline, while the client dials Addrs and the last known nodes.
//   - If another cluster's node takes an address, the client hangs up on it. A cluster that has no etcd, or has lost
//     its keys there, is known by shard 0's URLs. If those all changed while it was stopped, call [Connect] again.
//
// # Overload
//
// The client sends a node only as many reads as it answers within about 200 ms. The rest go to another node,
// or wait in the client. They fail with [ErrOverloaded] once they have waited half of their timeout, or at once
// if the queue is clearly too long. Reads that wait for one sick shard hold up no other shard's.
package freshet
