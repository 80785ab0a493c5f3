package sandbox

import (
	"context"
	"fmt"
	"time"

	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
)

// OriginReads returns, for each shard and each pgproxy.Step of a period, how many keys the tier read from it.
func (s *Sandbox) OriginReads(from, to time.Time) [][]int64 {
	reads := make([][]int64, len(s.shards))
	for i, sh := range s.shards {
		reads[i] = sh.audit.Steps(from, to)
	}
	return reads
}

// OriginSurcharge returns, for each pgproxy.Step of a period, what a shard's lists weighed beyond one key each.
func (s *Sandbox) OriginSurcharge(shard int, from, to time.Time) []int64 {
	return s.shards[shard].audit.Surcharge(from, to)
}

// writeRights lists whatever would let a role write.
const writeRights = `SELECT ARRAY(
	SELECT 'is a superuser, or may create roles or databases' FROM pg_roles
	WHERE rolname = $1 AND (rolsuper OR rolcreaterole OR rolcreatedb)
	UNION ALL
	SELECT 'may create objects in schema ' || nspname FROM pg_namespace
	WHERE nspname !~ '^pg_' AND has_schema_privilege($1, oid, 'CREATE')
	UNION ALL
	SELECT 'may write to ' || oid::regclass FROM pg_class
	WHERE relkind IN ('r', 'p') AND has_table_privilege($1, oid, 'INSERT, UPDATE, DELETE, TRUNCATE'))`

// TierWrites describes each sign that the tier wrote to the store, or could have: statements
// seen on the wire, and the rights of its role on each shard that has a running member.
func (s *Sandbox) TierWrites(ctx context.Context) ([]string, error) {
	var signs []string
	for _, sh := range s.shards {
		for _, statement := range sh.audit.Writes() {
			signs = append(signs, fmt.Sprintf("shard %d: the tier ran %s", sh.number, statement))
		}
		for _, m := range append([]*member{sh.primary()}, sh.replicas()...) {
			if !m.Awake() {
				continue
			}
			rights, err := pgshard.Value[[]string](ctx, m.Member, writeRights, pgshard.TierRole)
			if err != nil {
				return nil, err
			}
			for _, right := range rights {
				signs = append(signs, fmt.Sprintf("shard %d: the tier's role %s", sh.number, right))
			}
			break
		}
	}
	return signs, nil
}
