//go:build amd64 || arm64

// Package prefetch lets the floors wait for several rows' memory at once.
package prefetch

import "unsafe"

// Lines asks the processor for one or more cache lines, and does not wait for them.
//
//go:noescape
func Lines(at unsafe.Pointer, lines int)
