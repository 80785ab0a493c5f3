package keeper

import (
	"testing"
	"time"

	"github.com/freshet/freshet/internal/config"
)

// The other stream has ended with the old primary, so closing this one would cost the shard its entries.
func TestAStreamOutlivesThePromotionOfItsSource(t *testing.T) {
	s := newSealed(t, config.AcksPrimary)
	source, id, checked := s.source, s.streamID, s.stream.Log().Checked
	s.silent[a], s.etcdDown = true, true
	s.promote(source)
	s.commit(source, checked+50)
	if s.pass(time.Second); s.stream.Log().Checked > checked {
		t.Errorf("it has validated up to %v of a history that is not the shard's", s.stream.Log().Checked)
	}
	s.etcdDown = false
	if s.passProving(t, true); s.streamID != id {
		t.Errorf("it left its stream from member %d, and has one from member %d", source, s.source)
	}
}

// The keeper never hears it as a replica, and the named one's last answer is still recent.
func TestAFormerPrimaryThatIsPromotedAnewIsNotPassedOver(t *testing.T) {
	s := newSealed(t, config.AcksPrimary)
	s.failOver(t)
	s.silent[b], s.silent[c] = true, true
	s.pass(200 * time.Millisecond)
	s.silent[a] = false
	s.samples[a].Started++
	s.promote(a)
	s.pass(3 * time.Second)
	s.wantAdmitted(t, a)
}
