package config

import (
	"encoding/json"

	"github.com/cespare/xxhash/v2"

	"github.com/freshet/freshet/internal/model/keyspace"
)

// Definition stands for the settings that decide what a key of the table reads. It leaves out those that only place its rows.
func (t Table) Definition() keyspace.Definition {
	var unset Table
	t.RouteBy, t.Routing, t.Interlock, t.Reference = unset.RouteBy, unset.Routing, unset.Interlock, unset.Reference
	text, _ := json.Marshal(t) // it always encodes
	return keyspace.Definition(xxhash.Sum64(text))
}
