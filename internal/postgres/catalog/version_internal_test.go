package catalog

import "testing"

// In an upgrade, a shard's keepers are of two releases. Each change from one's mark to the other's would empty the table.
func TestThePublicationsMarkIsTheLastReleases(t *testing.T) {
	f := facts{published: map[oid]publishedFact{7: {OID: 8, Relation: 7, Changed: "9", Complete: true}}}
	if got := f.publicationMark([]relationFact{{place: place{OID: 7}}}); got != 11928375413949233005 {
		t.Errorf("got %d", got)
	}
}
