package protocol

import (
	"cmp"
	"maps"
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
	// PassedOver lists the latest primaries that have lost to the named one, and are not its forerunners. They are not named when they
	// return or when it falls silent, as a new promotion would be.
	PassedOver []Primary `json:"passed_over,omitempty"`
	// Deposed lists the latest servers that have led an earlier history. Their disks admit them if they are promoted again.
	Deposed []string `json:"deposed,omitempty"`
	// Successors lists the members that were seen as standbys for as long as the named primary was seen to commit. Any other
	// may have been split off, so its promotion counts only while it is new.
	Successors []string `json:"successors,omitempty"`
	// Struck lists those that have ceased to be successors while the record is doubted. A lost record may have named one.
	Struck []string `json:"struck,omitempty"`
	// LastSeen is set if the named primary has not been heard for over 2 s after it. Any promotion since then is a failover.
	LastSeen Sighting `json:"last_seen,omitzero"`
	// Ordered says that the operator has named the server, and no keeper has heard from it since. History is still the former primary's.
	Ordered bool `json:"ordered,omitempty"`
	// Former is the server that was named before such an order.
	Former string `json:"former,omitempty"`
	// Doubted says that etcd may have been restored, so a later record may have been lost.
	Doubted bool `json:"doubted,omitempty"`
	// Contested says that another cluster may have a record of the shard. Only the answers of all members can rule that out.
	Contested bool `json:"contested,omitempty"`
	// Seal is the primary's, and Unsealed lists the members that have not been seen with it.
	Seal     origin.Seal `json:"seal,omitempty,string"`
	Unsealed []string    `json:"unsealed,omitempty"`
	// Seals are the parts of Seal. Behind lists the members that had an earlier one, and Lacking the parts that they may lack.
	Seals   origin.Seals `json:"seals,omitempty"`
	Behind  []string     `json:"behind,omitempty"`
	Lacking []uint32     `json:"lacking,omitempty"`
	// Withheld says that one of those members has been silent, so those tables are not served.
	Withheld bool `json:"withheld,omitempty"`
	// Rivals lists the members that have shown writes on another history since the naming.
	Rivals []string `json:"rivals,omitempty"`
	// Usurpers lists those of them that did so while they were marked out, so that their marks settle nothing.
	Usurpers []string `json:"usurpers,omitempty"`
}

// Primary is a server while it leads one history.
type Primary struct {
	Server  string      `json:"server"`
	History wal.History `json:"history"`
}

// Equal reports whether two are the same.
func (p Primary) Equal(other Primary) bool {
	return p.Server == other.Server && p.History.Equal(other.History)
}

// Sighting dates an answer of the primary, for a keeper that has another clock.
type Sighting struct {
	// Held is where the primary's log ended. It is zero only in the zero Sighting.
	Held wal.LSN `json:"held"`
	// Clocks has what each server's own clock showed then.
	Clocks map[string]origin.ServerTime `json:"clocks,omitempty"`
}

func (s Sighting) equal(other Sighting) bool {
	return s.Held == other.Held && maps.Equal(s.Clocks, other.Clocks)
}

// mostPassedOver bounds the record's size.
const mostPassedOver = 16

// Equal reports whether two records say the same.
func (r Record) Equal(other Record) bool {
	sameNaming := r.Server == other.Server && r.Former == other.Former && r.History.Equal(other.History) &&
		slices.EqualFunc(r.PassedOver, other.PassedOver, Primary.Equal) && slices.Equal(r.Deposed, other.Deposed)
	sameStanding := r.Count == other.Count && r.Ordered == other.Ordered && r.Doubted == other.Doubted && r.Contested == other.Contested && r.Seal == other.Seal
	sameRivals := slices.Equal(r.Rivals, other.Rivals) && slices.Equal(r.Usurpers, other.Usurpers)
	sameSuccessors := slices.Equal(r.Successors, other.Successors) && slices.Equal(r.Struck, other.Struck) && r.LastSeen.equal(other.LastSeen)
	return sameNaming && sameStanding && sameRivals && r.sameSeals(other) && sameSuccessors
}

// OnlyBehind reports whether an unsealed server has the triggers of all tables but those that are withheld.
func (r Record) OnlyBehind(server string) bool {
	return r.Withheld && slices.Contains(r.Behind, server) && !slices.Contains(r.Lacking, origin.Buckets)
}

func (r Record) sameSeals(other Record) bool {
	return slices.Equal(r.Unsealed, other.Unsealed) && maps.Equal(r.Seals, other.Seals) &&
		slices.Equal(r.Behind, other.Behind) && slices.Equal(r.Lacking, other.Lacking) && r.Withheld == other.Withheld
}

// Allows reports whether a history is the named one, or may come to be.
func (r Record) Allows(history wal.History) bool {
	leadsTo := func(p Primary) bool { return continues(history, p.History) && !p.History.Equal(r.History) }
	return continues(history, r.History) && !slices.ContainsFunc(r.PassedOver, leadsTo)
}

// Discards reports whether a history has lost to another server's.
func (r *Record) Discards(history wal.History) bool {
	lost := func(p Primary) bool { return p.History.Equal(history) && p.Server != r.Server }
	return !history.Equal(r.History) && slices.ContainsFunc(r.PassedOver, lost)
}

func continues(history, from wal.History) bool { return history.Equal(from) || history.Descends(from) }

// Believed reports whether the record names a primary, and no later one can have been lost.
func (r Record) Believed() bool { return r.Server != "" && !r.Doubted }

// Name returns the record with another primary, and the same Count.
func (r Record) Name(server string, history wal.History) Record {
	former := Primary{cmp.Or(r.Former, r.Server), r.History}
	r.Server, r.Former, r.History, r.Ordered, r.Doubted, r.Contested = server, "", history, false, false, false
	r.PassedOver = slices.DeleteFunc(slices.Clone(r.PassedOver), func(p Primary) bool { return !r.competes(p) })
	r.LastSeen, r.Struck = Sighting{}, nil
	deposed := r.Deposed
	if history.Descends(former.History) && !slices.Contains(deposed, former.Server) {
		deposed = append(slices.Clone(deposed[max(0, len(deposed)+1-mostPassedOver):]), former.Server)
	}
	r.Deposed = slices.DeleteFunc(slices.Clone(deposed), func(s string) bool { return s == server })
	return r.PassOver(former)
}

// PassOver returns the record with one more primary that has lost, and the same Count.
func (r Record) PassOver(p Primary) Record {
	if r.competes(p) && !slices.ContainsFunc(r.PassedOver, p.Equal) {
		kept := r.PassedOver[max(0, len(r.PassedOver)+1-mostPassedOver):]
		r.PassedOver = append(slices.Clone(kept), p)
	}
	return r
}

// competes reports whether a primary is neither the named one nor a forerunner of it.
func (r Record) competes(p Primary) bool {
	return p.History.System != 0 && !p.Equal(Primary{r.Server, r.History}) && !r.History.Descends(p.History)
}

// Order returns the record that follows when the operator says which server is the primary.
func (r Record) Order(server string) Record {
	r.Former = cmp.Or(r.Former, r.Server)
	r.Count, r.Server, r.Ordered, r.Doubted, r.Rivals, r.Usurpers = r.Count+1, server, true, false, nil, nil
	return r
}

// Doubt returns the record that follows when etcd may have been restored unseen.
func (r Record) Doubt() Record {
	r.Count, r.Doubted = r.Count+1, true
	return r
}
