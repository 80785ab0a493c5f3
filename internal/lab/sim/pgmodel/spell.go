package pgmodel

import "github.com/freshet/freshet/internal/lab/sim/virtual"

// Spell is the times at which the tier promises less than usual. They may overlap.
type Spell struct {
	lasting int
	ended   virtual.Time
}

// Begin starts such a time, which lasts until a matching End.
func (s *Spell) Begin() { s.lasting++ }

// End undoes a Begin.
func (s *Spell) End(now virtual.Time) { s.lasting, s.ended = s.lasting-1, now }

// covers reports whether the tier may have taken in the record at such a time.
func (s *Spell) covers(r *Record) bool { return s.lasting > 0 || r.flushed < s.ended }
