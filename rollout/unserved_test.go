package rollout_test

import (
	"strings"
	"testing"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/rollout"
)

func TestAKeyThatNodesDoNotServeTakesNoDoubtfulWitnessAway(t *testing.T) {
	const ofAnotherTimeline = "f1.0.12345600000000100002.3753688800.9000000000000100"
	fake, r := start(t, rollout.Options{Share: rollout.Ready, Primaries: owning(primaryWith(func() string { return "" }))})
	fake.Fail("trips:1", freshet.ErrInvalid)
	session, _ := fake.Client.ResumeSession(ofAnotherTimeline)
	_, err := rollout.Get(freshet.WithSession(t.Context(), session), r, "trips:1", server)
	if err != nil && !freshet.Retryable(err) || !strings.Contains(session.Token(), ofAnotherTimeline) {
		t.Errorf("got %v, and the token %q", err, session.Token())
	}
}
