//go:build !linux

package memory

func keepPagesSmall([]byte) {}
func mergePages([]byte)     {}

func populate([]byte, bool) {}
