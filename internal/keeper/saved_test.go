package keeper

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// readable is a script of a primary and a replica that answer surveys and scouts, and of a node with saved rows.
type readable struct {
	*script
	// logFrom is where each member's physical log begins.
	logFrom [2]wal.LSN
	// blocked says that a new slot waits for an open transaction.
	blocked bool
	due     []func()
	changed *protocol.Changed
}

func newReadable() *readable {
	r := &readable{script: newScript(config.AcksPrimary, "primary", "replica")}
	r.Keeper = New(r.now, r.config, 1, r)
	return r
}

func (r *readable) OpenStream(id StreamID, member int) {
	r.script.OpenStream(id, member)
	r.started = r.blocked
}

// Survey finds each position's own number as its stamp.
func (r *readable) Survey(id StreamID, member int, request origin.SurveyRequest) {
	found := origin.Surveyed{Landmark: origin.Landmark{Through: request.Through}}
	if request.Through >= r.logFrom[member] {
		found.Stamp = origin.Stamp(request.Through)
	}
	r.due = append(r.due, func() { r.Surveyed(r.now, id, found) })
}

func (r *readable) OpenScout(id ScoutID, member int, request origin.ScoutRequest) {
	r.due = append(r.due, func() {
		if request.From < r.logFrom[member] {
			r.stream.ScoutEnded(r.now, id)
			return
		}
		end := r.samples[member].Replayed
		r.stream.ScoutStarted(r.now, id, origin.ScoutStart{Timeline: 1, After: request.After, Described: end})
		r.stream.ScoutProgress(r.now, id, nil, end)
	})
}

func (r *readable) Send(to placement.NodeID, message protocol.Message) {
	if to != "restarted" {
		r.script.Send(to, message)
	} else if message.Report != nil && message.Report.Changed != nil {
		r.changed = message.Report.Changed
	}
}

func (r *readable) run(d time.Duration) {
	for end := r.now.Add(d); r.now < end; r.pass(10 * time.Millisecond) {
		for ; len(r.due) > 0; r.due = r.due[1:] {
			r.due[0]()
		}
	}
}

// load has a node ask for 10 s what has changed since position 50, and returns why it could not load its rows.
func (r *readable) load() error {
	place := protocol.Place{System: 7, Timeline: 1, Landmark: origin.Landmark{Through: 50, Stamp: 50}, ScoutFrom: 40}
	for number := range protocol.Count(10) {
		poll := &protocol.Poll{Sent: r.now, Slots: new(keyspace.SlotSet), Follow: 1, Applied: r.stream.Log().Checked,
			Changed: &protocol.ChangedAsk{Number: number + 1, Place: place, After: 50}}
		r.Receive(r.now, "restarted", protocol.Message{Poll: poll})
		if r.run(time.Second); r.changed != nil && r.changed.Finding == protocol.SameLog {
			return nil
		}
	}
	return fmt.Errorf("the saved rows cannot be loaded: the last answer is %+v", r.changed)
}

func TestAScoutOnTheReplicaTellsWhatHasChangedSinceASave(t *testing.T) {
	r := newReadable()
	if err := r.load(); err != nil || r.source != 1 {
		t.Errorf("with the stream on member %d: %v", r.source, err)
	}
}

func TestSavedRowsOutlastARebuiltReplica(t *testing.T) {
	r := newReadable()
	r.logFrom[1] = 90
	knownbug.Expect(t, "W812", r.load())
}

func TestSavedRowsAreLoadedWhileTheStreamWaitsForATransaction(t *testing.T) {
	r := newReadable()
	r.blocked = true
	knownbug.Expect(t, "W805", r.load())
}

// A node saves no row that it has read after DDL which follows its landmark.
func TestTheLandmarkIsRenewedAfterDDLWithNoLaterWrite(t *testing.T) {
	const altered = 200
	r := newReadable()
	r.run(2 * time.Second)
	for member := range r.samples {
		r.showAltered(member, 2, altered)
		r.reach(member, altered)
	}
	r.run(20 * time.Second)
	landmark := r.stream.Landmark(altered)
	if checked := r.stream.Log().Checked; checked != altered || landmark.Stamp == 0 || r.report.Version.Fingerprint != 2 {
		t.Fatalf("the stream is at %v, with the landmark %+v and the facts %+v", checked, landmark, r.report.Version)
	}
	var broken error
	if landmark.Through < altered {
		broken = errors.New("20 s after the DDL, the landmark is still from before it")
	}
	knownbug.Expect(t, "W806", broken)
}
