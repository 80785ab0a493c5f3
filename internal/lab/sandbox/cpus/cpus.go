// Package cpus chooses the processors that a child process may use. Outside Linux it leaves them alone.
package cpus

// fewestToDivide is the size of the smallest machine that has processors to spare.
const fewestToDivide = 16

// Set lists processors by number. An empty one means those of the parent.
type Set []int

// ForStore returns the processors that PostgreSQL may fill. A primary that is slow or gone makes
// its writers reconnect hundreds of times a second, and on a large machine a third of the
// processors are kept from that, as separate machines would be.
func (s Set) ForStore() Set {
	if len(s) < fewestToDivide {
		return s
	}
	return s[:len(s)-len(s)/3]
}
