//go:build !linux

package bench

func useHugePages() {}
