package keeper

import (
	"slices"
	"testing"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/origin"
)

const oldTable, newTable = 20000, 20001

var (
	oneTable  = origin.Seals{origin.Buckets: 2, oldTable: 4}
	twoTables = origin.Seals{origin.Buckets: 2, oldTable: 4, newTable: 8}
)

func (s *script) seal(seals origin.Seals, members ...int) {
	for _, i := range members {
		s.samples[i].Seals, s.samples[i].Interlock.Seal = seals, seals.Whole()
	}
}

func (s *script) wantWithheld(t *testing.T, want ...uint32) {
	t.Helper()
	if got := s.report.Doubts; !slices.EqualFunc(got, want, func(d origin.Doubt, table uint32) bool { return d.Relation == table }) {
		t.Fatalf("the doubts are %v, want %v; the record is %+v", got, want, s.config.Record)
	}
}

// newBehind returns a shard that got a table while c was down.
func newBehind(t *testing.T, acks config.Acks) *script {
	t.Helper()
	s := newScript(acks, "a", "b", "c")
	s.seal(oneTable, a, b, c)
	s.passProving(t, true)
	s.silent[c] = true
	s.passProving(t, true)
	s.seal(origin.Seals{origin.Buckets: 2, oldTable: 4, newTable: 0}, a, b) // it is listed before it has triggers
	s.passProving(t, acks == config.AcksQuorum)
	s.seal(twoTables, a, b)
	s.passProving(t, true)
	return s
}

func TestANewTableIsServedUntilAMemberThatReplaysLateFallsSilent(t *testing.T) {
	s := newScript(config.AcksPrimary, "a", "b", "c")
	s.seal(oneTable, a, b, c)
	s.passProving(t, true)
	s.seal(twoTables, a, b)
	s.passProving(t, true)
	s.wantWithheld(t)
	s.silent[c] = true
	s.passProving(t, true)
	s.wantWithheld(t, newTable)
}

func TestANewTableIsWithheldUntilAMemberThatWasDownHasIt(t *testing.T) {
	s := newBehind(t, config.AcksPrimary)
	s.restartKeeper()
	s.passProving(t, true)
	s.wantWithheld(t, newTable)
	s.silent[c] = false
	s.passProving(t, true)
	s.wantWithheld(t, newTable)
	s.seal(twoTables, c)
	s.passProving(t, true)
	s.wantWithheld(t)
}

func TestANewTableIsServedIfProofsDoWithoutTheMemberThatIsDown(t *testing.T) {
	newBehind(t, config.AcksQuorum).wantWithheld(t)
	s := newBehind(t, config.AcksPrimary)
	s.markOut(c, true)
	s.passProving(t, true)
	s.wantWithheld(t)
}

func TestTheRecordDoesNotSpeakForAMemberThatMayLackMoreThanTheNewTable(t *testing.T) {
	for name, lose := range map[string]func(*script){
		"it comes back from an older backup": func(s *script) { s.seal(nil, c); s.silent[c] = false },
		"the shard's triggers were off":      func(s *script) { s.seal(nil, a, b) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newBehind(t, config.AcksPrimary)
			lose(s)
			s.passProving(t, !s.silent[c])
			s.seal(twoTables, a, b)
			s.silent[c] = true
			s.passProving(t, false)
			s.wantWithheld(t, newTable)
		})
	}
}
