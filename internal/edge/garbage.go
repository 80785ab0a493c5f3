package edge

import "runtime/metrics"

// heapIsOverdrawn reports whether the process uses more than Go's memory limit. The pool books a buffer only until it is
// dropped, but the memory comes back with the next collection. Loops can drop gigabytes a second, and a busy machine
// can hold the collector up.
func heapIsOverdrawn() bool {
	samples := []metrics.Sample{
		{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}, {Name: "/memory/classes/heap/free:bytes"},
		{Name: "/gc/gomemlimit:bytes"},
	}
	metrics.Read(samples)
	value := func(i int) uint64 { return samples[i].Value.Uint64() }
	return value(0)-value(1)-value(2) > value(3)
}
