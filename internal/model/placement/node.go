package placement

import "fmt"

// NodeID is a node's name, unique in its cluster.
type NodeID string

// State is where a node is in its life.
type State uint8

const (
	// Joining nodes receive changes and warm themselves, but clients are not sent to them.
	Joining State = iota
	// Active nodes serve their slots.
	Active
	// Leaving nodes serve their slots while their successors warm up.
	Leaving
)

var stateNames = [...]string{Joining: "joining", Active: "active", Leaving: "leaving"}

func (s State) String() string {
	if int(s) >= len(stateNames) {
		return fmt.Sprintf("state(%d)", uint8(s))
	}
	return stateNames[s]
}

// MarshalText writes the state's name.
func (s State) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText reads a state's name.
func (s *State) UnmarshalText(text []byte) error {
	for state, name := range stateNames {
		if name == string(text) {
			*s = State(state)
			return nil
		}
	}
	return fmt.Errorf("unknown node state %q", text)
}

// Node is a member of the cluster.
type Node struct {
	ID NodeID `json:"id"`
	// Addr, HTTP and Peer are where clients, operators and other nodes reach it.
	Addr  string `json:"addr"`
	HTTP  string `json:"http"`
	Peer  string `json:"peer"`
	State State  `json:"state"`
	// Seat is the lowest number that was free in its Row when the node registered, or else that of its saved rows.
	// It decides the node's group, and spreads keepers evenly.
	Seat uint16 `json:"seat"`
	Zone Zone   `json:"zone,omitempty"`
	// Local says that applications share the node's machine. They could starve a keeper, which would delay its whole shard.
	Local bool `json:"local,omitempty"`
}

// Zone names the nodes that may fail together. Those with no name are one zone.
type Zone string

// Row is a set of nodes that can take each other's place, and whose seats are numbered together.
type Row struct {
	Zone  Zone
	Local bool
}

// Row returns the row in which the node sits.
func (n Node) Row() Row { return Row{n.Zone, n.Local} }
