package protocol

import (
	"slices"

	"github.com/freshet/freshet/internal/model/wal"
)

// Rival is a member that a keeper has seen as a second primary. Another keeper may be unable to see that,
// so nodes tell every keeper what all have reported.
type Rival struct {
	Name string
	// Server is its address, if it was marked out. Another server may take its name.
	Server string `json:",omitempty"`
	Leads  wal.History
	Kind   RivalKind
	// Against is the history that it competes with, if the member was in service.
	Against wal.History `json:",omitzero"`
}

// RivalKind says what was seen of a Rival, and so what ends its claim. Of two, the later in this list prevails.
type RivalKind uint8

const (
	// Suspect is marked out, and counts only while the keeper that suspects it says so.
	Suspect RivalKind = iota
	// Second is in service, and could acknowledge writes.
	Second
	// Reverted is in service. It was the primary, and has come back with another history.
	Reverted
	// Usurper has been promoted, or has committed, while it was marked out.
	Usurper
	// Disowned leads a history that the operator has given up.
	Disowned
)

// Marked reports whether the claim is one that a mark does not end.
func (r Rival) Marked() bool { return r.Kind != Second && r.Kind != Reverted }

// Rivals is immutable.
type Rivals []Rival

// With returns the list with some more, and one entry for each claim.
func (rs Rivals) With(more ...Rival) Rivals {
	for _, r := range more {
		i := slices.IndexFunc(rs, func(old Rival) bool {
			return old.Name == r.Name && old.Server == r.Server && old.Leads.Equal(r.Leads) && old.Against.Equal(r.Against)
		})
		if i < 0 {
			rs = append(slices.Clip(rs), r)
		} else if r.Kind > rs[i].Kind {
			rs = slices.Clone(rs)
			rs[i] = r
		}
	}
	return rs
}

// Without returns the list without those that match.
func (rs Rivals) Without(match func(Rival) bool) Rivals {
	if !slices.ContainsFunc(rs, match) {
		return rs
	}
	return slices.DeleteFunc(slices.Clone(rs), match)
}

// Lasting returns those that outlive the keeper which saw them.
func (rs Rivals) Lasting() Rivals { return rs.Without(func(r Rival) bool { return r.Kind == Suspect }) }
