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
package freshet
