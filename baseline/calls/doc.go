// Package calls has only benchmarks. They time each kind of read on a real node, and a Redis client's on Valkey too:
//
//	scripts/with-peers go -C baseline test ./calls -bench . -benchtime 0.3s -cpu 2
//
// An op is one call. The figures that count are the CPU time of this process, and of the server, for each key.
package calls
