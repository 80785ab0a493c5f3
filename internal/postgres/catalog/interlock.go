package catalog

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/sqltext"
)

// interlockDetail follows details.sql's first SELECT. The set-up's functions judge its own triggers.
const interlockDetail = `
UNION ALL
SELECT 'interlock', 0, to_json(f) FROM (
  SELECT config, freshet.guarded(oid, false), freshet.confined(oid, false) FROM relations WHERE link IS NULL) f
UNION ALL
SELECT 'guards', 0, to_json(f) FROM (
  SELECT oid, NOT freshet.has_triggers(oid, '%timeline%') AS unsealed,
    NOT freshet.is_stamped(oid) AS unconfined,
    (SELECT bool_or(tgenabled <> 'A') FROM pg_trigger WHERE tgrelid = r.oid AND tgname = ANY (freshet.trigger_names())) AS disabled
  FROM relations r WHERE link IS NOT NULL AND partition) f`

const sealsDetail = `
UNION ALL
SELECT 'seals', 0, freshet.seals(ARRAY(SELECT oid FROM relations WHERE link IS NULL))`

// guardFact says what is wrong with a partition's triggers.
type guardFact struct {
	OID                            oid
	Unsealed, Unconfined, Disabled bool
}

// judgePartitions lets the partitions' triggers count for their tables.
func (f *facts) judgePartitions() {
	unsealed := map[int]bool{}
	for i := range f.relations {
		at := f.relations[i].place
		guard, table := f.guards[at.OID], f.interlocks[at.Config]
		table.Guarded, table.Confined = table.Guarded && !guard.Disabled, table.Confined && !guard.Unconfined
		f.interlocks[at.Config] = table
		if guard.Unsealed {
			unsealed[at.Config] = true
		}
	}
	for index := range unsealed {
		if root := uint32(f.tree(index)[0].OID); f.seals[root] != 0 {
			f.seals[root] = 0
		}
	}
}

// interlockFact says which conditions of the interlock hold for a configured table.
type interlockFact struct {
	Config            int
	Guarded, Confined bool
}

// HasInterlockSQL returns one value, which is that of HasInterlock.
const HasInterlockSQL = `SELECT count(DISTINCT proname) = 6 FROM pg_proc
WHERE proname IN ('seal', 'unadmitted', 'leaky', 'guarded', 'confined', 'is_stamped') AND pronamespace = to_regnamespace('freshet')
  AND has_schema_privilege(pronamespace, 'USAGE') AND has_function_privilege(oid, 'EXECUTE')`

// HasInterlock reports whether the role can call the functions by which the set-up shows its interlock.
func HasInterlock(ctx context.Context, conn *pgconn.PgConn) (bool, error) {
	rows, err := postgres.Query(ctx, conn, HasInterlockSQL)
	return len(rows) == 1 && rows[0][0] == "t", err
}

// shardFact is the one fact that cannot be asked for before the set-up SQL has run. It has the file's
// word on this shard's interlock, so that a change of it changes this shard's fingerprint and no other's.
func shardFact(spec config.Spec) string {
	var excused []string
	for i, shard := range spec.Shards {
		if !shard.Interlock.On() {
			excused = append(excused, strconv.Itoa(i))
		}
	}
	// Each call of freshet.note_restore changes the hash's seed. It must not on a shard that is taken back to format 5, whose nodes do not see that.
	// So does a format that is too old. The last release serves it, and its nodes must not take a feed that has no keys for one under their catalog.
	return `UNION ALL
    SELECT 'shard', hash_record_extended(f, outgrown::integer + 2 * (s.format < ` + strconv.Itoa(OldestFormat) + `)::integer
      + coalesce((SELECT xmin::text::bigint << 1 FROM pg_proc WHERE oid = to_regproc('freshet.last_restore') AND s.format >= 6), 0)),
      (to_jsonb(f) || to_jsonb(o))::json, epoch
    FROM freshet.shard s, LATERAL (SELECT ` + strconv.FormatBool(unsharded(spec)) + ` AND (SELECT count(*) FROM freshet.ownership WHERE owned) < buckets AS outgrown OFFSET 0) o,
      LATERAL (SELECT s.tableoid, id, format, buckets, prefixes, id = ANY ('{` + strings.Join(excused, ",") + `}') AS excused,
      pg_sequence_last_value(to_regclass('freshet.admitted')) IS NULL AS dormant) f`
}

// checkGuarded reports a table that has less protection than the file says.
func (f *facts) checkGuarded(index int, name sqltext.Relation) error {
	if f.shard.Excused || f.interlocks[index].Guarded {
		return nil
	}
	return fmt.Errorf("%s lacks the interlock, since its triggers are missing or disabled, or it was set up with that off; "+
		"%s, or set `interlock: off` for the shard", name, runSetup)
}
