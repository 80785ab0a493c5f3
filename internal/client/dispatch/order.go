package dispatch

import "github.com/freshet/freshet/internal/model/placement"

// Prefer names the node at Options.Socket.
func (d *Dispatcher) Prefer(near placement.Node) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.near = near
}
