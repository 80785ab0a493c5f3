//go:build race

package sim

// A run is one goroutine, so the race detector only makes it slower.
const raceDetector = true
