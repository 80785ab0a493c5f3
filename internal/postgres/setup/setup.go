// Package setup writes the SQL that prepares a shard for the cache.
//
// The script is one transaction and may be run any number of times. It never resets ownership,
// takes no lock that blocks a write to a cached table, and publishes a table only if the
// application's updates and deletes will still be allowed afterwards.
package setup

import (
	"cmp"
	_ "embed" // for the script's fixed parts
	"encoding/json"
	"fmt"
	"strings"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/keyspace"
	"github.com/freshet/freshet/internal/postgres/sqltext"
)

// Format is the version of what the script creates, recorded in freshet.shard.
const Format = 2

// Publication is the name of the publication that the script creates.
const Publication = "freshet"

var (
	//go:embed shard.sql
	shardSQL string
	//go:embed tables.sql
	tablesSQL string
	//go:embed token.sql
	tokenSQL string
	//go:embed move.sql
	moveSQL string
)

// parameters is everything that varies. The script reads it from one setting, which keeps
// names from the configuration out of its dollar-quoted bodies.
type parameters struct {
	Format        int             `json:"format"`
	Shard         keyspace.Shard  `json:"shard"`
	InitialShards int             `json:"initial_shards"`
	By            keyspace.Method `json:"by"`
	Buckets       int             `json:"buckets"`
	Quorum        bool            `json:"quorum"`
	Replicas      int             `json:"replicas"`
	Role          string          `json:"role"`
	Tables        []table         `json:"tables"`
}

type table struct {
	Prefix string `json:"prefix"`
	sqltext.Relation
	Columns []string `json:"columns,omitempty"`
	// Unrouted says that there are several shards, and no column is named to choose among them.
	Unrouted bool `json:"unrouted"`
}

// SQL returns the script for one of spec's shards, to be run on its primary by a superuser.
// The tier will connect as role.
func SQL(spec config.Spec, shard keyspace.Shard, role string) string {
	p := parameters{
		Format:        Format,
		Shard:         shard,
		InitialShards: cmp.Or(spec.Routing.InitialShards, len(spec.Shards), 1),
		By:            spec.Routing.By,
		Buckets:       spec.Routing.Buckets,
		Role:          role,
		Tables:        []table{},
	}
	if int(shard) < len(spec.Shards) {
		declared := spec.Shards[shard]
		p.Quorum, p.Replicas = declared.Acks == config.AcksQuorum, max(0, len(declared.Members)-1)
	}
	for _, t := range spec.Tables {
		p.Tables = append(p.Tables, table{t.Name, sqltext.ParseRelation(cmp.Or(t.Relation, t.Name)), t.Columns,
			len(spec.Shards) > 1 && t.RouteBy == ""})
	}
	encoded, err := json.MarshalIndent(p, "", "  ")
	if err != nil {
		panic(err) // parameters holds only strings and numbers.
	}
	header := fmt.Sprintf(`-- Freshet set-up for shard %d. Run it on the shard's primary, as a superuser.
-- It is one transaction, and safe to repeat.
BEGIN ISOLATION LEVEL READ COMMITTED;
SET LOCAL client_encoding = 'UTF8';
SET LOCAL client_min_messages = warning;
SET LOCAL search_path = pg_catalog, pg_temp;
SET LOCAL lock_timeout = '10s';
SET LOCAL freshet.setup = %s;
`, shard, sqltext.Literal(string(encoded)))
	return strings.Join([]string{header, shardSQL, tablesSQL, tokenSQL, moveSQL, "COMMIT;\n"}, "\n")
}
