package stream

import (
	"slices"
	"testing"

	"github.com/freshet/freshet/internal/model/origin"
)

func TestWritesToAPartitionThatCameFromAnotherCachedTableAreDoubted(t *testing.T) {
	catalog := func(fingerprint origin.Fingerprint, trips, archive []origin.Relation) *origin.Catalog {
		c := &origin.Catalog{Fingerprint: fingerprint, Tables: []origin.Table{{Relations: trips}, {Relations: archive}}}
		c.Tables[0].Name, c.Tables[1].Name = "trips", "archive"
		return c
	}
	moved, fresh := []origin.Relation{{OID: 1}}, []origin.Relation{{OID: 2}}
	for _, step := range []struct {
		gained  []origin.Relation
		doubted bool
	}{{moved, true}, {fresh, false}} {
		var trust trust
		trust.adopt(&origin.Sample{Catalog: catalog(1, moved, nil)}, 100)
		trust.started()
		trust.writersEnded(trust.catalog, nil, 100)
		trust.adopt(&origin.Sample{Catalog: catalog(2, nil, step.gained)}, 200)
		doubted := slices.ContainsFunc(trust.amend(nil, 100, 200), func(c origin.Commit) bool { return c.Tables[0].Table == "archive" })
		if doubted != step.doubted {
			t.Errorf("with partition %v: doubted is %t", step.gained, doubted)
		}
	}
}
