package cache

import (
	"testing"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/protocol"
)

func (c *lateFeed) configureTables(tables ...config.Table) {
	c.Configure(c.now, Config{Map: placement.New([]placement.Node{{ID: "n", State: placement.Active}}),
		Spec: config.Spec{Tables: tables, Shards: []config.Shard{{Acks: config.AcksQuorum, Members: make([]config.Member, 3)}}}})
}

func TestATableIsServedOnlyUnderTheNodesOwnSettings(t *testing.T) {
	was := config.Table{Name: "t", Relation: "t"}
	for name, test := range map[string]struct {
		tables []config.Table
		hit    bool
	}{
		"fewer columns":     {[]config.Table{{Name: "t", Relation: "t", Columns: []string{"id"}}}, false},
		"another relation":  {[]config.Table{{Name: "t", Relation: "u"}}, false},
		"no longer cached":  {nil, false},
		"another table too": {[]config.Table{was, {Name: "u", Relation: "u"}}, true},
	} {
		c := newLateFeed()
		c.report.Facts.Catalog.Tables[0].Definition = was.Definition()
		c.configureTables(was)
		c.hear(&protocol.Feed{From: 100, To: 100, Horizon: c.now}, nil)
		c.expect(t, "before "+name, "t:1", 100, true)

		c.configureTables(test.tables...)
		c.expect(t, name, "t:1", 100, test.hit)
		c.configureTables(was)
		c.expect(t, name+", and back", "t:1", 100, true)
	}
}
