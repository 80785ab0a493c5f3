package keeper

import (
	"testing"

	"github.com/freshet/freshet/internal/config"
)

func TestARestoredRecordNamesNeitherOfTwoTwinsThatTakeWrites(t *testing.T) {
	s := newSealed(t, config.AcksPrimary)
	restored := s.config.Record.Doubt()
	s.failOver(t)
	s.silent[a], s.samples[a].History = false, s.samples[b].History
	s.store(restored)
	s.restartKeeper()
	if s.passProving(t, false); !s.config.Record.Doubted {
		t.Errorf("the record is %+v", s.config.Record)
	}
}
