package protocol

import (
	"slices"

	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

// Record names a shard's primary. etcd has one for each shard, and a keeper admits a promoted server only
// once it is named there. So a read of the record tells that no silent member has become the primary.
//
// Servers are given as config.Member.Server spells them. A Record is immutable, and the zero Record names nobody.
type Record struct {
	// Count rises with each change.
	Count  Count  `json:"count"`
	Server string `json:"server"`
	// History is the one that the server led when it was named.
	History wal.History `json:"history"`
	// Discarded is the history that was named before, if History does not continue it.
	Discarded wal.History `json:"discarded,omitzero"`
	// Ordered says that the operator has named the server, and no keeper has heard from it since. History is still the former primary's.
	Ordered bool `json:"ordered,omitempty"`
	// Doubted says that etcd may have been restored, so a later record may have been lost.
	Doubted bool `json:"doubted,omitempty"`
	// Seal is the primary's, and Unsealed lists the members that have not been seen with it.
	Seal     origin.Seal `json:"seal,omitempty,string"`
	Unsealed []string    `json:"unsealed,omitempty"`
	// Rivals lists the members that have shown writes on another history since the naming.
	Rivals []string `json:"rivals,omitempty"`
}

// Equal reports whether two records say the same.
func (r Record) Equal(other Record) bool {
	sameNaming := r.Server == other.Server && r.History.Equal(other.History) && r.Discarded.Equal(other.Discarded)
	sameStanding := r.Count == other.Count && r.Ordered == other.Ordered && r.Doubted == other.Doubted && r.Seal == other.Seal
	return sameNaming && sameStanding && slices.Equal(r.Unsealed, other.Unsealed) && slices.Equal(r.Rivals, other.Rivals)
}

// Allows reports whether a history is the named one, or may come to be.
func (r Record) Allows(history wal.History) bool {
	return history.Equal(r.History) || history.Descends(r.History) && !continues(history, r.Discarded)
}

func continues(history, from wal.History) bool { return history.Equal(from) || history.Descends(from) }

// Name returns the record with another primary, and the same Count.
func (r Record) Name(server string, history wal.History) Record {
	if !continues(history, r.History) {
		r.Discarded = r.History
	} else if continues(history, r.Discarded) {
		r.Discarded = wal.History{}
	}
	r.Server, r.History, r.Ordered, r.Doubted = server, history, false, false
	return r
}

// Order returns the record that follows when the operator says which server is the primary.
func (r Record) Order(server string) Record {
	r.Count, r.Server, r.Ordered, r.Doubted, r.Rivals = r.Count+1, server, true, false, nil
	return r
}

// Doubt returns the record that follows when etcd may have been restored unseen.
func (r Record) Doubt() Record {
	r.Count, r.Doubted = r.Count+1, true
	return r
}
