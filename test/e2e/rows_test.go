package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
)

func wideRow(id, rev, size int) string {
	return fmt.Sprintf(`{"id":%d,"rev":%d,"body":"%s"}`, id, rev, strings.Repeat("x", size))
}

func TestSmallUpdateBesideALargeColumnKeepsIt(t *testing.T) {
	variants(t, bothSources, func(t *testing.T, l layout) {
		c := deploy(t, l.with(wideSchema, ""))
		c.warm("trips:1")
		c.shards[0].exec("UPDATE trips SET rev = 1 WHERE id IN (1, 2)")
		c.follows("trips:1", wideRow(1, 1, 100000))
		c.follows("trips:2", wideRow(2, 1, 100000))
	})
}

func TestLargeRowsAreServedUpToTheLimitAndRefusedPastIt(t *testing.T) {
	variants(t, bothSources, func(t *testing.T, l layout) {
		const large, largest, tooLarge = 1 << 20, 4<<20 - 100, 5 << 20
		c := prepare(t, l.with(wideSchema, ""))
		resize := func(id, size int) {
			c.shards[0].exec("UPDATE trips SET body = repeat('x', $2) WHERE id = $1", id, size)
		}
		resize(1, large)
		resize(2, large)
		resize(3, tooLarge)
		resize(4, largest)
		c.start(l.nodes)
		c.awaitFresh()

		c.follows("trips:1", wideRow(1, 0, large))
		c.warm("trips:1")
		c.reads(c.client.Get, "trips:2", wideRow(2, 0, large))
		c.rejects("trips:3", "larger than")
		c.reads(c.client.Get, "trips:4", wideRow(4, 0, largest))
		c.follows("trips:4", wideRow(4, 0, largest))

		resize(1, large+1)
		c.follows("trips:1", wideRow(1, 0, large+1))
		resize(1, tooLarge)
		c.rejects("trips:1", "larger than")
		resize(1, 10)
		c.follows("trips:1", wideRow(1, 0, 10))
	})
}

func TestKeyChangeEmptiesTheOldKeyAndFillsTheNew(t *testing.T) {
	variants(t, bothSources, func(t *testing.T, l layout) {
		c := deploy(t, l)
		s := c.shards[0]
		c.warm("trips:1", "trips:5000")
		s.exec("UPDATE trips SET id = 5000 WHERE id = 1")
		c.follows("trips:1", absent)
		c.follows("trips:5000", tripRow(5000, 0))

		c.warm("trips:2", "trips:3")
		s.exec(`UPDATE trips SET id = -1, rev = 2 WHERE id = 2; UPDATE trips SET id = 2, rev = 3 WHERE id = 3;
			UPDATE trips SET id = 3 WHERE id = -1; DELETE FROM trips WHERE id = 5000`)
		c.follows("trips:2", tripRow(2, 3))
		c.follows("trips:3", tripRow(3, 2))
		c.follows("trips:-1", absent)
		c.follows("trips:5000", absent)
		c.rejects("trips:03", "trips:3")
	})
}

func TestMembersOutputSettingsChangeNoByte(t *testing.T) {
	t.Parallel()
	c := prepare(t, quorum.with(`CREATE TABLE events (id uuid, n int, at timestamptz, day date, span interval,
		ratio float8, blob bytea, PRIMARY KEY (id, n))`, "events"))
	s := c.shards[0]
	for m, settings := range map[*pgshard.Member][]string{
		s.Members[0]: {"Asia/Tokyo", "German, DMY", "sql_standard", "-3", "escape"},
		s.Members[1]: {"America/Lima", "SQL, MDY", "postgres_verbose", "0", "escape"},
		s.Members[2]: {"Europe/Oslo", "Postgres, DMY", "postgres", "-10", "hex"},
	} {
		for i, name := range []string{"TimeZone", "DateStyle", "IntervalStyle", "extra_float_digits", "bytea_output"} {
			s.set(m, name, settings[i])
		}
	}
	const id = "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"
	insert := func(n int) {
		s.exec(fmt.Sprintf(`INSERT INTO events VALUES ('%s', %d, '2024-02-03 10:00:00.25+00', '2024-02-03',
			'P1Y2DT1H30M', 0.1::float8 + 0.2, '\x00ff22')`, id, n))
	}
	expect := func(n int) {
		c.follows(fmt.Sprintf("events:%s:%d", id, n), fmt.Sprintf(`{"id":"%s","n":%d,"at":"2024-02-03T10:00:00.25Z",`+
			`"day":"2024-02-03","span":"P1Y2DT1H30M","ratio":0.30000000000000004,"blob":"AP8i"}`, id, n))
	}
	for n := range 10 {
		insert(n)
	}
	c.start(2)
	c.awaitFresh()
	for n := range 10 {
		expect(n) // from a fill
		c.warm(fmt.Sprintf("events:%s:%d", id, 10+n))
		insert(10 + n)
		expect(10 + n) // from the stream
	}
}
