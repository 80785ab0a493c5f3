//go:build !linux

package store

func keepPagesSmall([]byte) {}
func mergePages([]byte)     {}
