# What an application gets with the client

**Problem.** The client shares a module with the nodes and the rigs, which need etcd's server. We expected to find some of that in an application, and checked with a module outside the checkout. There was none.

| An application with | pgx alone | pgx and the client |
| --- | --- | --- |
| Binary | 10.1 MB | 11.5 MB |
| Lines of `go.sum` | 26 | 42, none of etcd, gRPC or Prometheus |
| Modules in `go list -m all` | 16 | 84, seven of them etcd's |

The build gains four modules besides ours: xxhash, siphash, murmur3 and `x/sys`. The old test forbade a dozen names. `light_test.go` lists what is allowed instead, also for the tests of those packages, since `go mod tidy` fetches what they import.

**Left.** Our `go.mod` still takes part in choosing versions: an application on gRPC 1.81.1 was raised to our 1.83.2. Only a module of the client's own would end that.
