//go:build !linux

package bench

func prepareHeap(int) error { return nil }
