package keeper

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/model/origin"
)

// findsOldPromotion has a die, and a new keeper find b promoted. It returns an error unless b is named before the operator orders that.
func (s *script) findsOldPromotion(t *testing.T) (err error) {
	t.Helper()
	s.promote(b)
	s.samples[b].Promotion.By = s.samples[b].Clock - origin.ServerTime((5 * time.Second).Microseconds())
	s.silent[a], s.silent[b] = true, false
	s.restartKeeper()
	if s.pass(3 * time.Second); s.config.Record.Server != s.server(b) {
		err = errors.New("the promoted member is not named")
	}
	s.config.Record = s.config.Record.Order(s.server(b))
	s.restartKeeper()
	s.pass(3 * time.Second)
	s.wantAdmitted(t, b)
	return err
}

func TestAStandbyThatIsListedAfterAFailoverThatNoNodeSawIsAdmitted(t *testing.T) {
	s := newSealed(t, config.AcksPrimary)
	s.config.Record.Successors = []string{s.server(c)} // as written under a list without b
	knownbug.Expect(t, "D205", s.findsOldPromotion(t))
}

func TestAQuorumIsServedAfterAFailoverWhileEtcdIsDown(t *testing.T) {
	s := newSealed(t, config.AcksQuorum)
	s.etcdDown, s.silent[a] = true, true
	s.promote(b)
	s.samples[c].History = s.samples[b].History
	var broken error
	if s.pass(3 * time.Second); !s.proving() {
		if broken = errors.New(s.problem(s.now)); !strings.Contains(broken.Error(), "repair etcd") {
			t.Errorf("the refusal has no remedy that works: %v", broken)
		}
	}
	s.etcdDown = false
	s.passProving(t, true)
	knownbug.Expect(t, "unrecorded-failover", broken)
}
