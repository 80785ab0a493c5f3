// Package wake tells a goroutine that it has work, without waiting for it.
package wake

// Up leaves a note in a channel of capacity one, unless there is one already.
func Up(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
