//go:build !amd64 && !arm64

package store

func hintRead(*byte, int) {}
