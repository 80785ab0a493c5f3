package stream

import (
	"slices"
	"testing"

	"github.com/freshet/freshet/internal/model/origin"
)

func TestACommitInSegmentsNamesTheTablesThatChangedWhileItWasOpen(t *testing.T) {
	catalog := func(partitions origin.Mark) *origin.Catalog {
		c := &origin.Catalog{Fingerprint: origin.Fingerprint(partitions), Tables: make([]origin.Table, 2)}
		c.Tables[0].Name, c.Tables[0].Version.Index, c.Tables[1].Name = "trips", partitions, "riders"
		return c
	}
	for name, c := range map[string]struct {
		xid                    origin.XID
		segmented, beforeProbe bool
		want                   []string
	}{
		"after the probe":  {15, true, false, []string{"trips"}},
		"before the probe": {15, true, true, []string{"trips"}},
		"begun later":      {20, true, false, nil},
		"sent whole":       {15, false, false, nil},
	} {
		var trust trust
		trust.adopt(&origin.Sample{Catalog: catalog(1), NextXID: 10}, 0)
		trust.started()
		trust.writersEnded(trust.catalog, nil, 100)
		commits := []origin.Commit{{End: 200, XID: c.xid, Segmented: c.segmented, Catalog: trust.catalog}}
		if attached := (&origin.Sample{Catalog: catalog(2), NextXID: 20}); c.beforeProbe {
			trust.judge(commits)
			trust.adopt(attached, 200)
		} else {
			trust.adopt(attached, 150)
			trust.judge(commits)
		}
		var named []string
		for _, commit := range trust.amend(nil, 150, 300) {
			if commit.End == 200 {
				named = append(named, commit.Tables[0].Table)
			}
		}
		if !slices.Equal(named, c.want) {
			t.Errorf("%s: it names %q, want %q", name, named, c.want)
		}
	}
}
