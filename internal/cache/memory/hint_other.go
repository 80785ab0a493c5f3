//go:build !amd64 && !arm64

package memory

func hintRead(*byte, int) {}
