package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/freshet/freshet/internal/lab/released"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/node/admin"
	"github.com/freshet/freshet/internal/node/datadir"
)

// Trips 1 to savedTrips have rows, which fill several blocks. The next few have none, and the markers are only ever written.
const savedTrips, savedAbsences, markerTrip = 200, 10, 1000

var savedSchema = fmt.Sprintf(`CREATE TYPE state AS ENUM ('new', 'live', 'done');
	CREATE TABLE trips (id bigint PRIMARY KEY, driver int NOT NULL, status state, body text);
	CREATE UNIQUE INDEX trips_of_driver ON trips (driver, id); ALTER TABLE trips REPLICA IDENTITY USING INDEX trips_of_driver;
	CREATE PROCEDURE replenish() LANGUAGE sql AS $$
		DELETE FROM trips; INSERT INTO trips SELECT id, id %% 50, 'new', repeat(md5(id::text), 50) FROM generate_series(1, %d) id
	$$; CALL replenish()`, savedTrips)

const (
	savedTables = "trips, {name: drivers_trips, relation: trips, by: [driver], max_rows: 10, columns: [id, status]}"
	// someWrites changes 20 rows and 2 absences.
	someWrites = `UPDATE trips SET status = 'done' WHERE id <= 10; DELETE FROM trips WHERE id BETWEEN 11 AND 20;
		INSERT INTO trips VALUES (201, 1, 'new', ''), (202, 2, 'new', '');`
)

// saver is a tier whose nodes have a data_dir.
type saver struct {
	*tier
	// truth has the query that gives each key's row, on a shard that has it.
	truth map[string]string
	// shardOf defaults to the first shard.
	shardOf func(key string) *shard
	// open, if set, is a connection on which a save finds someWrites uncommitted.
	open *pgconn.PgConn
	// marking begins each of the last transactions before a save.
	marking string
}

func deploySavers(t *testing.T, l layout) *saver { return launchSavers(prepare(t, l), l.nodes) }

func launchSavers(prepared *tier, nodes int) *saver {
	c := &saver{tier: prepared, truth: map[string]string{}}
	c.shardOf = func(string) *shard { return c.shards[0] }
	c.plan(nodes)
	for _, n := range c.nodes {
		n.settings = "data_dir: " + n.name + ".rows\n"
	}
	c.launch()
	c.awaitFresh()
	for id := 1; id <= savedTrips+savedAbsences; id++ {
		c.truth[tripKey(id)] = tripQuery(id)
	}
	return c
}

func tripQuery(id int) string {
	return fmt.Sprint("SELECT to_json(t)::text FROM trips t WHERE id = ", id)
}

func (c *saver) byParity(key string) *shard {
	id, _ := strconv.Atoi(strings.TrimPrefix(key, "trips:"))
	return c.shards[id%2]
}

func (c *saver) dataDir(n *node) string { return filepath.Join(c.dir, n.name+".rows") }
func (c *saver) file() string           { return filepath.Join(c.dataDir(c.nodes[0]), "shard-0.rows") }

func (c *saver) startNode(n *node) {
	c.configure(n)
	n.Process = c.spawn(n.name, exec.Command(binary(c.T), "node", "--config", n.file))
}

var savedLine = regexp.MustCompile(`msg="saved the rows" rows=(\d+)`)

// stopNode returns how many rows the node saved.
func (c *saver) stopNode(n *node) (rows int) {
	c.Helper()
	log := filepath.Join(c.dir, n.name+".log")
	before, _ := os.ReadFile(log)
	check(c.T, complain(n.Stop(syscall.SIGTERM, patience) && n.Err() == nil, "%s did not stop cleanly: %v", n.name, n.Err()))
	after, err := os.ReadFile(log)
	check(c.T, err)
	if found := savedLine.FindSubmatch(after[len(before):]); found != nil {
		rows, _ = strconv.Atoi(string(found[1]))
	}
	return rows
}

// saveAndStop stops a node once that leaves a file with every key. The last few fills are not saved, so it may take a second try.
func (c *saver) saveAndStop(n *node) {
	c.Helper()
	eventually(c.T, func() error {
		if c.open != nil {
			check(c.T, c.open.Exec(c.Context(), "ROLLBACK").Close()) // or no stream could start
		}
		if !n.Alive() {
			c.startNode(n)
		}
		if c.awaitFresh(); c.open != nil {
			check(c.T, c.open.Exec(c.Context(), "BEGIN;"+someWrites).Close())
		}
		for key := range c.truth {
			c.warm(key)
		}
		// These take rounds of probes, and so leave the primary time to vouch for the fills.
		for range 3 {
			for _, s := range c.shards {
				// The id is of a bucket that the shard owns.
				s.exec(c.marking + fmt.Sprintf("INSERT INTO trips (id, driver) VALUES (%d, -1); DELETE FROM trips WHERE id = %[1]d", markerTrip+s.number))
			}
			c.awaitNextPoll(n)
		}
		rows := c.stopNode(n)
		return complain(rows >= len(c.truth), "%s saved %d rows of %d", n.name, rows, len(c.truth))
	})
}

// awaitNextPoll waits until a node's horizon is later than the call.
func (c *saver) awaitNextPoll(n *node) {
	c.Helper()
	var first admin.Status
	check(c.T, n.fetch("/v1/status", &first))
	eventually(c.T, func() error {
		var s admin.Status
		err := n.fetch("/v1/status", &s)
		return complain(err == nil && s.Uptime-s.Shards[0].HorizonAge > first.Uptime, "the horizon stands still (%v)", err)
	})
}

// awaitLoad returns what became of a shard's file.
func (c *saver) awaitLoad(n *node, shard int) (load datadir.Load) {
	c.Helper()
	eventually(c.T, func() error {
		var s admin.Status
		if err := n.fetch("/v1/status", &s); err != nil || len(s.SavedRows.Shards) <= shard {
			return fmt.Errorf("%s has found no file (%w)", n.name, err)
		}
		load = s.SavedRows.Shards[shard].Load
		return complain(load.State == datadir.Loaded || load.State == datadir.Unused, "the load is %+v", load)
	})
	return load
}

// agrees compares a node's first answer for each key with PostgreSQL's.
func (c *saver) agrees(n *node) {
	c.Helper()
	conns := map[*shard]func(string) string{}
	for _, s := range c.shards {
		conn := pgtest.Connect(c.T, s.Primary().DSN)
		defer conn.Close(c.Context())
		conns[s] = func(sql string) (row string) {
			check(c.T, conn.QueryRow(c.Context(), "SELECT coalesce(("+sql+"), '')").Scan(&row))
			return row
		}
	}
	for key, sql := range c.truth {
		c.reads(overRESP(n.addr), key, conns[c.shardOf(key)](sql))
	}
}

// downtime is something that happens while a node with saved rows is down.
type downtime struct {
	name string
	// before, if set, runs before the save.
	before, happen func()
	// The node must load at least keeps rows, or none if that is zero. If it does not read the whole file, it must say why.
	keeps uint64
	why   string
}

// play puts a lone node through each downtime in turn.
func (c *saver) play(downtimes ...downtime) {
	n, s := c.nodes[0], c.shards[0]
	for _, d := range downtimes {
		c.Logf("history: %s", d.name)
		s.exec("CALL replenish()")
		if d.before != nil {
			d.before()
		}
		c.saveAndStop(n)
		d.happen()
		c.startNode(n)
		load := c.awaitLoad(n, 0)
		c.agrees(n)
		asExpected := load.Rows >= d.keeps && (d.keeps > 0 || load.Rows == 0) && strings.Contains(load.Why, d.why) && (d.why != "" || load.Why == "")
		if !asExpected {
			c.Errorf("%s: the load was %+v; want %d rows and %q", d.name, load, d.keeps, d.why)
		}
	}
}

const unchangedBySomeWrites = savedTrips + savedAbsences - 22

func TestSavedRowsThatChangedMeanwhileAreLeftOut(t *testing.T) {
	t.Parallel()
	c := deploySavers(t, solo.with(savedSchema, savedTables))
	s := c.shards[0]
	sql := func(text string) func() { return func() { s.exec(text) } }
	for driver := 1; driver <= 3; driver++ {
		c.truth[fmt.Sprint("drivers_trips:", driver)] = fmt.Sprint(`SELECT coalesce('[' || string_agg(to_json(t)::text, ',' ORDER BY id) || ']', '[]')
			FROM (SELECT id, status FROM trips WHERE driver = `, driver, ") t")
	}
	c.play(
		downtime{name: "updates, deletes and inserts", happen: sql(someWrites), keeps: unchangedBySomeWrites},
		downtime{name: "a transaction from before the save commits", keeps: unchangedBySomeWrites,
			before: func() { c.open = pgtest.Connect(t, s.Primary().DSN).PgConn() },
			happen: func() {
				check(t, c.open.Exec(t.Context(), "COMMIT").Close())
				c.open = nil
			}},
		downtime{name: "one transaction of 5,000 rows", keeps: savedTrips - 20,
			happen: sql("UPDATE trips SET status = 'done' WHERE id <= 10; INSERT INTO trips SELECT id, id, 'new', '' FROM generate_series(2001, 7000) id")},
		downtime{name: "a list gets a where", happen: func() {
			c.tables = strings.Replace(c.tables, "by: [driver]", "by: [driver], where: {id: [1, 2, 51]}", 1)
			for key, query := range c.truth {
				c.truth[key] = strings.Replace(query, "WHERE driver", "WHERE id IN (1, 2, 51) AND driver", 1)
			}
		}},
	)
}

func TestSavedRowsOfATableThatChangedMeanwhileAreLeftOut(t *testing.T) {
	t.Parallel()
	c := deploySavers(t, solo.with(savedSchema, "trips"))
	s := c.shards[0]
	sql := func(text string) func() { return func() { s.exec(text) } }
	var restore func(...string)
	c.play(
		downtime{name: "a dump is restored", before: func() {
			restore = s.dump()
			s.exec(someWrites)
		}, happen: func() {
			restore()
			s.exec(publish)
		}},
		downtime{name: "a truncation", happen: sql("TRUNCATE trips")},
		downtime{name: "a rewrite", happen: sql("ALTER TABLE trips ALTER body TYPE text USING upper(body)")},
		downtime{name: "a label is renamed", happen: sql("ALTER TYPE state RENAME VALUE 'new' TO 'requested'; ALTER TYPE state RENAME VALUE 'live' TO 'new'")},
		downtime{name: "columns is narrowed", happen: func() {
			c.tables = "{name: trips, columns: [id, status]}"
			for key, query := range c.truth {
				c.truth[key] = strings.Replace(query, "FROM trips t", "FROM (SELECT id, status FROM trips) t", 1)
			}
		}},
	)
}

func TestSavedRowsAreLoadedOnlyFromALogThatHasTheirLandmark(t *testing.T) {
	t.Parallel()
	c := deploySavers(t, solo.with(savedSchema, "trips"))
	s := c.shards[0]
	var restore func()
	backUp := func() {
		restore = s.snapshot(s.Primary())
		s.exec(someWrites)
	}
	const otherLog = "does not continue"
	c.play(
		downtime{name: "PostgreSQL crashes", keeps: unchangedBySomeWrites - 1, happen: func() {
			s.exec(someWrites)
			s.crash()
			s.exec("DELETE FROM trips WHERE id = 100")
		}},
		downtime{name: "a restore", before: backUp, why: otherLog, happen: func() { restore() }},
		downtime{name: "a restore writes past the place", before: backUp, why: "log", happen: func() {
			restore()
			s.exec(padding)
		}},
	)
}

func TestSavedRowsAreNotLoadedAcrossLogThatLacksTheirKeys(t *testing.T) {
	t.Parallel()
	c := deploySavers(t, solo.with(savedSchema, "trips"))
	s := c.shards[0]
	const unreadable = "cannot be read"
	c.play(
		downtime{name: "writes under wal_level = replica", happen: func() {
			s.exec("ALTER SYSTEM SET wal_level = replica")
			s.restart(s.Primary())
			s.await(s.Primary(), "SELECT current_setting('wal_level') = 'replica'")
			s.exec(someWrites + "UPDATE trips SET id = -id WHERE id BETWEEN 51 AND 60")
			s.exec("ALTER SYSTEM RESET wal_level")
			s.restart(s.Primary())
		}},
		downtime{name: "pg_resetwal", why: unreadable, happen: func() {
			s.exec(someWrites)
			check(t, s.Primary().Stop(t.Context()))
			check(t, s.Primary().ResetLog(t.Context()))
			check(t, s.Primary().Start(t.Context()))
		}},
		downtime{name: "the log is recycled", why: unreadable, happen: func() {
			s.exec(someWrites)
			s.set(s.Primary(), "wal_keep_size", "0")
			for range 3 {
				s.exec(switchFile)
				s.exec("CHECKPOINT")
			}
		}},
	)
}

func TestABadFileCostsOnlyItsRows(t *testing.T) {
	t.Parallel()
	c := deploySavers(t, solo.with(savedSchema, "trips"))
	n, s := c.nodes[0], c.shards[0]
	edit := func(change func([]byte) []byte) func() {
		return func() {
			s.exec(someWrites)
			file, err := os.ReadFile(c.file())
			check(t, err)
			check(t, os.WriteFile(c.file(), change(file), 0o600))
		}
	}
	c.play(
		downtime{name: "a late block is damaged", keeps: 1, why: "damaged", happen: edit(func(file []byte) []byte {
			file[len(file)-100] ^= 1
			return file
		})},
		downtime{name: "it is something else", why: "not a file of saved rows", happen: edit(func(file []byte) []byte { return file[1:] })},
		downtime{name: "the node crashes twice", why: "twice crashed", happen: func() {
			for range 2 {
				c.startNode(n)
				check(t, complain(c.awaitLoad(n, 0).Rows > 0, "nothing was loaded"))
				n.Kill()
			}
		}},
	)
	c.prints("twice crashed", n, "status")

	c.Log("A node without etcd forgets a drop when it restarts, so the drop must remove the file.")
	c.saveAndStop(n)
	c.startNode(n)
	c.awaitLoad(n, 0)
	c.command("drop", "--table", "trips")
	if _, err := os.Stat(c.file()); !os.IsNotExist(err) {
		t.Errorf("the file outlasts a drop: %v", err)
	}
}

// To open a named pipe waits for its other end, as any call does on a disk that hangs.
func TestADataDirThatCannotBeUsedCostsNoRead(t *testing.T) {
	t.Parallel()
	c := deploySavers(t, solo.with(savedSchema, "trips"))
	n := c.nodes[0]
	c.saveAndStop(n)
	c.startNode(n)
	c.awaitLoad(n, 0)

	c.Log("A second node is given the same directory.")
	other := &node{name: "other", addr: c.freeAddr(), http: c.freeAddr(), peer: c.freeAddr(), settings: n.settings}
	c.startNode(other)
	eventually(t, func() error {
		var status admin.Status
		err := other.fetch("/v1/status", &status)
		return complain(err == nil && strings.Contains(status.SavedRows.Problem, "another node"), "%+v, %v", status.SavedRows, err)
	})
	check(t, complain(c.stopNode(other) == 0, "it saved its rows"))

	for name, obstacle := range map[string]func(string) error{
		"hangs": func(path string) error { return syscall.Mkfifo(path, 0o600) },
		"fails": func(path string) error { return os.MkdirAll(filepath.Join(path, "in the way"), 0o700) },
	} {
		c.Logf("A save %s.", name)
		c.awaitFresh()
		check(t, obstacle(c.file()+".new"))
		check(t, complain(c.stopNode(n) == 0, "it saved its rows"))
		check(t, os.RemoveAll(c.file()+".new"))
		c.startNode(n)
		check(t, complain(c.awaitLoad(n, 0).Rows > savedTrips, "the earlier file is gone"))
	}

	c.Log("A load hangs.")
	c.stopNode(n)
	check(t, os.Remove(c.file()))
	check(t, syscall.Mkfifo(c.file(), 0o600))
	c.startNode(n)
	c.awaitFresh()
	c.agrees(n)
	c.stopNode(n)

	c.Log("It names a file.")
	n.settings = "data_dir: " + n.file + "\n"
	c.startNode(n)
	<-n.Exited()
	check(t, complain(strings.Contains(n.LogTail(), "data_dir must be a directory"), "the node says: %s", n.LogTail()))
}

func TestAClusterKeepsItsRowsThroughFailoversMovesAndRestarts(t *testing.T) {
	t.Parallel()
	l := layout{nodes: 2, shards: 2, store: pgtest.Options{Replicas: 2}, acks: "quorum", settings: fourBuckets}
	c := deploySavers(t, l.with(savedSchema, "trips"))
	// Both shards have every row, so that a move needs no copy. Such shards vouch for no absence.
	for id := range savedAbsences {
		delete(c.truth, tripKey(savedTrips+1+id))
	}
	c.shardOf = c.byParity
	c.awaitTripwire()
	first, second := c.nodes[0], c.nodes[1]
	copied := func(n *node) uint64 {
		var status admin.Status
		eventually(t, n.ready)
		check(t, n.fetch("/v1/status", &status))
		return status.Copied
	}
	loaded := func(n *node) uint64 { return c.awaitLoad(n, 0).Rows + c.awaitLoad(n, 1).Rows }

	move := func(from, to *shard) {
		take := from.release("{0}")
		eventually(t, func() error { return to.Primary().Exec(t.Context(), take) }) // once its replicas have caught up
	}

	c.Log("A node that returns copies only what has changed.")
	c.saveAndStop(second)
	c.shards[0].exec("UPDATE trips SET status = 'live' WHERE id <= 40 AND id % 4 = 2")
	c.startNode(second)
	if rows, copies := loaded(second), copied(second); rows < savedTrips-10 || copies < 10 || copies > savedTrips/4 {
		t.Errorf("it loaded %d rows and copied %d", rows, copies)
	}
	c.kept(tripKey(2))
	c.agrees(second)

	c.Log("All nodes are down while a bucket moves there and back with a change, and a shard fails over.")
	c.saveAndStop(second)
	c.saveAndStop(first)
	move(c.shards[0], c.shards[1])
	c.shards[1].exec("UPDATE trips SET status = 'done' WHERE id = 4")
	c.shards[0].asMover("UPDATE trips SET status = 'done' WHERE id = 4")
	move(c.shards[1], c.shards[0])
	c.shards[1].failOver()
	c.shards[1].exec(admitByHand)
	c.shards[1].exec("UPDATE trips SET status = 'done' WHERE id = 3")
	for _, n := range c.nodes {
		c.startNode(n)
	}
	for _, n := range c.nodes {
		moved, failedOver := c.awaitLoad(n, 0), c.awaitLoad(n, 1)
		if moved.Unfit < savedTrips/4-1 || moved.Rows < savedTrips/4 || failedOver.Rows < savedTrips/2-1 {
			t.Errorf("%s loaded %+v and %+v", n.name, moved, failedOver)
		}
		c.agrees(n)
	}

	c.Log("An operator drops the table while a node is down, and the node that was told restarts too.")
	c.saveAndStop(second)
	c.command("drop", "--table", "trips")
	first.Kill()
	c.startNode(second)
	if rows := loaded(second); rows > 0 {
		t.Errorf("it loaded %d rows from before the drop", rows)
	}
}

// Its keepers do not say what has changed, and its nodes copy everything.
func TestANodeWithSavedRowsWarmsUpBesideTheLastRelease(t *testing.T) {
	t.Parallel()
	c := &saver{tier: newTier(t), truth: map[string]string{}}
	for shard := range 2 {
		c.addShard(solo.with(fmt.Sprint(savedSchema, "; DELETE FROM trips WHERE id % 2 <> ", shard), "trips")).exec(released.Format5.SetUp(t, shard))
	}
	c.program, c.settings, c.shardOf = released.Format5.Program(t), fourBuckets, c.byParity
	c.start(3)
	for id := 1; id <= 20; id++ {
		c.truth[tripKey(id)] = tripQuery(id)
	}
	n := c.nodes[2]
	check(t, complain(n.Stop(syscall.SIGTERM, patience), "%s did not stop", n.name))
	n.settings = "data_dir: " + n.name + ".rows\n"
	c.saveAndStop(n)
	for _, s := range c.shards {
		s.exec("UPDATE trips SET status = 'done' WHERE id <= 10")
	}
	c.startNode(n)
	for key := range c.truth {
		c.kept(key)
	}
	c.agrees(n)
}

// This takes the half minute until a node first saves by itself. A lone node draws its peer secret anew at each start.
func TestALoneNodeWithSecretsKeepsItsRowsThroughACrash(t *testing.T) {
	t.Parallel()
	c := &saver{tier: prepare(t, solo)}
	c.plan(1)
	n := c.nodes[0]
	settings := "data_dir: " + n.name + ".rows\nauth: {read: {value: r}, admin: {value: %s}}\n"
	restart := func(secret, outcome string) {
		t.Helper()
		n.Kill()
		n.settings = fmt.Sprintf(settings, secret)
		c.startNode(n)
		eventually(t, func() error { return complain(regexp.MustCompile(outcome).MatchString(n.LogTail()), "%s", n.LogTail()) })
	}
	n.settings = fmt.Sprintf(settings, "first")
	c.startNode(n)
	eventually(t, func() error {
		var status admin.Status
		err := (&node{http: "reader:r@" + n.http}).fetch("/v1/status", &status)
		return complain(err == nil && status.Shards[0].Fresh, "the shard is not fresh (%v)", err)
	})
	c.shards[0].exec("UPDATE trips SET rev = 1 WHERE id < 100") // A node stores rows that were just written.
	eventually(t, func() error {
		c.shards[0].exec("UPDATE trips SET rev = rev + 1 WHERE id = 999")
		_, err := os.Stat(c.file())
		return err
	})
	restart("first", `loaded the saved rows" shard=0 rows=10[01] `)
	restart("second", "under another secret")
}

// A node's seat decides its slots, and nodes that stop give their seats up.
func TestNodesWithSavedRowsKeepTheirSeatsInWhateverOrderTheyReturn(t *testing.T) {
	t.Parallel()
	c := deploySavers(t, layout{nodes: 4, settings: "copies: 2"})
	c.awaitTripwire()
	seats := func(asked *node) (seats map[string]uint16) {
		var status admin.Status
		eventually(t, func() error { return asked.fetch("/v1/status", &status) })
		seats = map[string]uint16{}
		for _, n := range status.Nodes {
			seats[string(n.ID)] = n.Seat
		}
		return seats
	}
	before := seats(c.nodes[0])
	slices.SortFunc(c.nodes, func(a, b *node) int { return int(before[b.name]) - int(before[a.name]) })
	for _, n := range c.nodes {
		c.stopNode(n)
	}
	for _, n := range c.nodes {
		c.startNode(n)
		if seat := seats(n)[n.name]; seat != before[n.name] {
			t.Errorf("%s had seat %d, and has %d", n.name, before[n.name], seat)
		}
	}
}
