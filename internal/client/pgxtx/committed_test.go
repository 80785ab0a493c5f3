package pgxtx

import "testing"

// Each Session.Commit pays this once.
func BenchmarkNewCommitted(b *testing.B) {
	b.ReportAllocs()
	for b.Loop() {
		if _, err := newCommitted(); err != nil {
			b.Fatal(err)
		}
	}
}
