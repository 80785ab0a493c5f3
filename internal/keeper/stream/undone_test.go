package stream

import (
	"testing"

	"github.com/freshet/freshet/internal/model/origin"
)

// A node that was away meanwhile sees the same facts as before, and is sent the log of the time between.
func TestRowsFromUnderAChangeThatWasUndoneGoOutAsKeys(t *testing.T) {
	first, second := &origin.Catalog{Fingerprint: 1}, &origin.Catalog{Fingerprint: 2}
	var trust trust
	trust.adopt(&origin.Sample{Catalog: first}, 100)
	trust.adopt(&origin.Sample{Catalog: second}, 200)
	log := trust.judge([]origin.Commit{{End: 250, Catalog: second, Changes: []origin.Change{{Key: "trips:1", Op: origin.Put, Row: []byte("{}")}}}})
	if log[0].Changes[0].Op != origin.Put {
		t.Fatal("a plain commit lost its row")
	}
	trust.adopt(&origin.Sample{Catalog: first}, 300)
	if sent := trust.amend(log, 100, 400); sent[0].Changes[0].Op != origin.Invalidate {
		t.Errorf("the node is sent %+v", sent[0].Changes[0])
	}
}
