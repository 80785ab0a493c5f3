package e2e

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

// A row's body begins with its stamp, so a row that is made of two versions shows as one.
const docsColumns = `(id bigint PRIMARY KEY, body text, n bigint NOT NULL DEFAULT 0, "n"",\" jsonb, raw json, stamp text, tags text[], blob bytea, note text)`

const docsFunctions = `
	CREATE FUNCTION noise(pieces int) RETURNS text LANGUAGE sql AS $f$
		SELECT string_agg(md5(random()::text) || (ARRAY['"', '\', '\"', '\\', '","n":', '}', ']', '{', '[', ',', E'\n', 'é😀', E'\u2028'])[1 + (random() * 12)::int], '')
		FROM generate_series(1, pieces) $f$;`

// docEdits are of row @id, whose spare key is @spare. Each @size is below or above what PostgreSQL stores in line.
var docEdits = []string{
	`UPDATE docs SET n = n + 1 WHERE id = @id`,
	`UPDATE docs SET n = n - 1, note = noise(2) || '\' WHERE id = @id`,
	`UPDATE docs SET note = NULL, body = body WHERE id = @id`,
	`UPDATE docs SET stamp = @stamp, body = @stamp || noise(@size) WHERE id = @id`,
	`UPDATE docs SET stamp = NULL, body = NULL WHERE id = @id`,
	`UPDATE docs SET "n"",\" = jsonb_build_object('n', noise(@size), noise(1), '[{"n": [1, {}]}, null]'::jsonb) WHERE id = @id`,
	`UPDATE docs SET raw = (E' {"n" : [ 1 ,\n' || to_json(noise(@size)) || '], "n":"\u005c\u0022"} ')::json WHERE id = @id`,
	`UPDATE docs SET raw = 'null', tags = ARRAY[[noise(@size), NULL], ['', 'NULL']] WHERE id = @id`,
	`UPDATE docs SET blob = convert_to(noise(@size), 'UTF8'), tags = '{}' WHERE id = @id`,
	`UPDATE docs SET note = body WHERE id = @id`,
	`UPDATE docs SET stamp = '', body = note, note = body WHERE id = @id`,
	`SAVEPOINT s; UPDATE docs SET stamp = @stamp, body = @stamp || noise(@size) WHERE id = @id; ROLLBACK TO s`,
	`SAVEPOINT s; UPDATE docs SET n = n + 100 WHERE id = @id; ROLLBACK TO s`,
	`SAVEPOINT s; UPDATE docs SET stamp = @stamp, body = @stamp || noise(@size) WHERE id = @id; RELEASE s`,
	`DELETE FROM docs WHERE id = @id; INSERT INTO docs (id, stamp, body) VALUES (@id, @stamp, @stamp || noise(@size))`,
	`INSERT INTO docs (id, body) VALUES (@id, noise(@size)) ON CONFLICT (id) DO UPDATE SET n = docs.n + 1`,
	`UPDATE docs SET id = -1 - @id WHERE id = @id; UPDATE docs SET id = @id WHERE id = @spare; UPDATE docs SET id = @spare WHERE id = -1 - @id`,
}

const docWriters, spareDocs = 4, 100

func docsLayout(l layout, schema, columns string) layout {
	l.store.Settings = map[string]string{"logical_decoding_work_mem": "64kB"} // so that large transactions come in segments
	rows := fmt.Sprintf(`; INSERT INTO docs (id, stamp, body) SELECT id, id, id || noise(200) FROM generate_series(0, %d) id`, spareDocs+docWriters)
	return l.with(docsFunctions+schema+rows, fmt.Sprintf("{name: docs%s}, {name: filled, relation: docs%[1]s}", columns))
}

var docStores = map[string]layout{
	"from a primary": docsLayout(solo, "CREATE TABLE docs "+docsColumns, ", columns: [stamp, raw, n, body, id]"),
	"partitions, from a replica": docsLayout(quorum, "CREATE TABLE docs "+docsColumns+` PARTITION BY HASH (id);
		CREATE TABLE docs0 PARTITION OF docs FOR VALUES WITH (MODULUS 2, REMAINDER 0);
		CREATE TABLE docs1 (note text, blob bytea, tags text[], stamp text, raw json, "n"",\" jsonb, n bigint NOT NULL DEFAULT 0, body text, id bigint NOT NULL);
		ALTER TABLE docs ATTACH PARTITION docs1 FOR VALUES WITH (MODULUS 2, REMAINDER 1)`, ""),
}

func randomDocWrite(random *rand.Rand, id int) string {
	var statements []string
	for range 1 + random.IntN(4)*random.IntN(2) {
		edit := docEdits[random.IntN(len(docEdits))]
		if random.IntN(3) == 0 {
			edit = docEdits[0]
		}
		statements = append(statements, strings.NewReplacer(
			"@id", fmt.Sprint(id), "@spare", fmt.Sprint(spareDocs+id), "@stamp", fmt.Sprintf("'%x'", random.Uint64()),
			"@size", fmt.Sprint([]int{1, 40, 200, 200, 2500}[random.IntN(5)])).Replace(edit))
	}
	return strings.Join(statements, "; ")
}

// compareWithFill reads a row after its write, from memory and from the store. It reports whether both reads were answered.
func compareWithFill(ctx context.Context, session *freshet.Session, id int) (compared bool, err error) {
	cached, cachedErr := session.Get(ctx, fmt.Sprint("docs:", id))
	filled, filledErr := session.Get(ctx, fmt.Sprint("filled:", id))
	for _, err := range []error{cachedErr, filledErr} {
		if freshet.Retryable(err) {
			return false, nil
		} else if err != nil {
			return false, err
		}
	}
	return true, complain(string(cached) == string(filled), "memory has %.2000s\nand a fill gives %.2000s", cached, filled)
}

func TestRowsUnderOverlaysAreWhatAFillGives(t *testing.T) {
	variants(t, docStores, func(t *testing.T, l layout) {
		c := deploy(t, l)
		c.command("bypass", "on", "--table", "filled")
		var writers sync.WaitGroup
		var comparisons atomic.Int64
		const writes = 60
		for id := range docWriters {
			conn := pgtest.Connect(t, c.shards[0].Primary().DSN)
			writers.Go(func() {
				random := rand.New(rand.NewPCG(1, uint64(id)))
				for range writes {
					sql := randomDocWrite(random, id)
					if compared, err := c.writeDoc(conn, sql, id); err != nil {
						t.Errorf("after %s: %v", sql, err)
						return
					} else if compared {
						comparisons.Add(1)
					}
				}
			})
		}
		writers.Wait()
		check(t, complain(comparisons.Load() > docWriters*writes/2, "only %d rows were compared", comparisons.Load()))
	})
}

func (c *tier) writeDoc(conn *pgx.Conn, sql string, id int) (compared bool, err error) {
	session := c.client.NewSession()
	if err := commit(c.Context(), conn, session, sql); err != nil {
		return false, err
	}
	return compareWithFill(c.Context(), session, id)
}
