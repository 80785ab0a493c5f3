package cluster

import (
	"fmt"
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/lab/knownbug"
)

func (w *world) storedSpec() string {
	reply, err := w.client.Get(w.t.Context(), "/freshet/spec")
	must(w.t, err)
	return string(reply.Kvs[0].Value)
}

// addToSpec writes a field as another release would.
func (w *world) addToSpec(before, field string) {
	_, err := w.client.Put(w.t.Context(), "/freshet/spec", strings.Replace(w.storedSpec(), before, field+","+before, 1))
	must(w.t, err)
}

func TestALaterReleasesSettingIsNeitherIgnoredNorLost(t *testing.T) {
	w := newWorld(t)
	a := w.join("a")
	w.addToSpec(`"relation"`, `"hide":"secret"`)
	eventually(t, "the node stops serving", func() bool { return strings.Contains(a.View().Dispute, `"hide"`) })
	if _, err := w.tryJoin(t.Context(), w.config("b", w.addr(), store)); err == nil || !strings.Contains(err.Error(), "upgrade this node") {
		t.Errorf("a node that starts got %v", err)
	}
	view := a.View()
	if a.ChangeMembers(t.Context(), 0, view.Standing(0), view.Spec.Shards[0].Members[:1]) == nil {
		t.Error("the members were changed")
	}
	edited := w.config("a", w.addr(), store+"origin_limit: 9\n")
	if err := reload(a, edited); !strings.Contains(w.storedSpec(), `"hide"`) {
		t.Errorf("the setting is gone, after a reload that gave %v", err)
	}
	must(t, a.Reload(t.Context(), edited, Always))
	eventually(t, "the operator's word ends the refusal", func() bool { return a.View().Dispute == "" && limit(a) == 9 })
}

func TestAFieldThatAnEarlierReleaseLeftInTheSpecStopsNothing(t *testing.T) {
	w := newWorld(t)
	w.join("a").Close()
	w.addToSpec(`"stamp"`, `"shrunk":[0]`)
	if dispute := w.join("a").View().Dispute; dispute != "" {
		t.Error(dispute)
	}
}

// Nodes compare digests of this text, and those of the release before refuse a name that they lack.
func TestSettingsThatAFileDoesNotUseAreNotStored(t *testing.T) {
	const want = `{"format":1,"value":{"routing":{"by":"modulo","buckets":1},"tables":[{"name":"trips","relation":"trips"}],"shards":[{"acks":"primary","origin_limit":1000,"members":[` +
		`{"name":"s0m0","url":"postgres://u@a/app","fill_url":"postgres://u@a/app"},{"name":"s0m1","url":"postgres://u@b/app","fill_url":"postgres://u@b/app"}]}],` +
		`"default_copies":"all","deployed":true}}`
	w := newWorld(t)
	w.join("a")
	before, rest, _ := strings.Cut(w.storedSpec(), `"stamp":"`)
	_, after, _ := strings.Cut(rest, `",`)
	if before+after != want {
		t.Errorf("give a new setting omitzero, and let zero mean what the release before did; but for its stamp, the Spec is\n%s", before+after)
	}
}

// Release 0.3 reads format 1, and would take a look-up for a plain table.
func TestASpecHasAnotherFormatForAsLongAsItHasLookUps(t *testing.T) {
	w := newWorld(t)
	a := w.join("a")
	for _, step := range []struct{ tables, begins string }{
		{"{name: trips}, {name: of_rider, relation: trips, by: [rider], max_rows: 4}", `{"format":2,`},
		{"{name: trips}", `{"format":1,`},
	} {
		edited := w.config("a", w.addr(), strings.Replace(store, "trips", step.tables, 1))
		must(t, a.Reload(t.Context(), edited, Always))
		if stored := w.storedSpec(); !strings.HasPrefix(stored, step.begins) || len(a.View().Spec.Tables) != len(edited.Spec.Tables) {
			t.Errorf("with tables %s, the node has %v, and etcd %s", step.tables, a.View().Spec.Tables, stored)
		}
	}
}

// Patroni's callback runs a freshet that is no node, so nothing shows its release. That of 0.5 stops at any word for copies but "all".
func TestAChangeToAutoCopiesLeavesASpecThatAnOldCallbackCanRead(t *testing.T) {
	w := newWorld(t)
	a := w.joinWith("a", w.addr(), store+"copies: all\n")
	must(t, a.Reload(t.Context(), w.config("a", w.addr(), store+"copies: auto\n"), Always))
	eventually(t, "the setting is in force", func() bool { return a.View().AutoCopies })
	var broken error
	if stored := w.storedSpec(); strings.Contains(stored, `"auto"`) {
		broken = fmt.Errorf("etcd has %s", stored)
	}
	knownbug.Expect(t, "O802", broken)
}
