package catalog

import (
	"strings"

	"github.com/freshet/freshet/internal/config"
)

// HashesSQL returns two queries for the hashes of table t's facts: by facts.sql, and by another version of that.
func HashesSQL(version string, spec config.Spec) (own, other string) {
	const (
		tables = "VALUES (0, 'public', 't'::name, NULL::name[], ARRAY['id']::name[])"
		hashes = "SELECT string_agg(kind || ' ' || hash, ', ' ORDER BY kind, hash) FROM facts"
	)
	other = strings.NewReplacer("{{tables}}", tables, "{{shard}}", shardFact(spec), "{{listing}}", "true", "{{partitions}}", "", "{{indexes}}", indexesSQL).Replace(withCurrencies(version))
	return factsOf(tables, shardFact(spec), "", indexesSQL) + hashes, other + hashes
}
