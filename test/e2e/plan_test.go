package e2e

import (
	"fmt"
	"net/url"
	"os/exec"
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

const unplannedSchema = `CREATE ROLE visitor LOGIN PASSWORD 'hush';
CREATE TYPE state AS ENUM ('new', 'null', 'done');
CREATE TABLE trips (id bigint PRIMARY KEY, rider bigint NOT NULL, state state NOT NULL, at date NOT NULL, gone bool, note text);
CREATE UNIQUE INDEX identity ON trips (rider, id);
ALTER TABLE trips REPLICA IDENTITY USING INDEX identity;
CREATE UNIQUE INDEX ON trips (rider) WHERE state <> 'done' AND NOT gone AND (note IN ('a', 'b') OR note IS NULL);
CREATE INDEX ON trips (rider, at, id);
CREATE INDEX ON trips (note);
CREATE INDEX noted ON trips (rider) WHERE note <> '';
CREATE TABLE users (id bigint PRIMARY KEY, phone text NOT NULL UNIQUE, team bigint);
CREATE INDEX ON users (team);
CREATE INDEX folded ON users (lower(phone));
CREATE TABLE stops (rider bigint, n int, PRIMARY KEY (rider, n)) PARTITION BY HASH (rider);
CREATE TABLE stops0 PARTITION OF stops FOR VALUES WITH (MODULUS 1, REMAINDER 0);
CREATE TABLE cities (name text PRIMARY KEY);
CREATE TABLE codes (code text PRIMARY KEY);
CREATE TABLE log (rider bigint);
CREATE TABLE prices (amount numeric PRIMARY KEY);
CREATE VIEW riders AS SELECT rider FROM trips;
CREATE SCHEMA "a.B";
CREATE TABLE "a.B"."x'""\: {y},
  - #$$" (rider bigint, "null" int, "~: ]
" int, PRIMARY KEY (rider, "null", "~: ]
"));`

// planned runs doctor --plan as a role with no rights, while every table is locked, and returns the file.
func (c *tier) planned(flags []string, report ...string) (string, error) {
	c.Helper()
	cmd, printed := exec.Command(binary(c.T), append([]string{"doctor", "--plan"}, flags...)...), new(strings.Builder)
	for _, s := range c.shards {
		locker := pgtest.Connect(c.T, s.Primary().DSN)
		_, err := locker.Exec(c.Context(), "BEGIN; LOCK trips, users, stops, cities, codes, log, prices")
		check(c.T, err)
		defer locker.Close(c.Context())
		address, err := url.Parse(s.Primary().DSN)
		check(c.T, err)
		address.User = url.UserPassword("visitor", "hush")
		cmd.Args = append(cmd.Args, address.String())
	}
	cmd.Stderr = printed
	file, err := cmd.Output()
	all := printed.String() + string(file)
	c.Log(all)
	for _, want := range report {
		check(c.T, complain(strings.Contains(all, want), "the plan lacks %q", want))
	}
	check(c.T, complain(!strings.Contains(all, "hush"), "the plan shows the password"))
	return string(file), err
}

// adopt sets the shards up by a file, and starts a node that has only other addresses.
func (c *tier) adopt(file string) {
	c.Helper()
	c.plan(1)
	n := c.nodes[0]
	n.file = c.writeFile("planned.yaml", fmt.Sprintf("%slisten: %s\nhttp: %s\npeer: %s\n", file, n.addr, n.http, n.peer))
	for _, s := range c.shards {
		s.exec(c.command("setup", "--shard", fmt.Sprint(s.number)))
	}
	n.Process = c.spawn(n.name, exec.Command(binary(c.T), "node", "--config", n.file))
	c.awaitFresh()
	c.client = c.connect()
	c.prints(" 0 faults", n, "doctor")

	const trip = `{"id":1,"rider":2,"state":"null","at":"2024-02-29","gone":false,"note":null}`
	c.shards[0].exec("INSERT INTO trips VALUES (1, 2, 'null', '2024-02-29', false)")
	c.follows("trips_by_rider_2:2", trip)
	c.follows("trips_by_rider_3:2", "["+trip+"]")
	c.follows("a_B_x_y__by_rider_null:2:1", "[]")

	c.shards[0].exec("ALTER TABLE trips ADD private text DEFAULT 'hush'")
	c.shards[0].exec("UPDATE trips SET note = 'a'")
	c.follows("trips_by_rider_2:2", strings.Replace(trip, `"note":null`, `"note":"a"`, 1))
}

func TestAPlanOfOneDatabaseIsServedAsItIs(t *testing.T) {
	t.Parallel()
	c := newTier(t)
	c.addShard(layout{schema: unplannedSchema, store: pgtest.Options{Settings: map[string]string{"max_slot_wal_keep_size": "-1"}}})
	file, err := c.planned(nil, "6 of 9", "max_slot_wal_keep_size is unlimited",
		`key: [rider], where: {gone: [f], note: [a, b, null], state: [new, "null"]}, columns: [id, rider, state, at, gone, note]}`,
		"by: [rider], order: [at desc], limit: 20, columns: [", "# - {name: users_by_phone", `ON "public"."users" ("id", "phone")`,
		`"folded": it has an expression`, `"noted": its condition`, `"log" has no primary key`, "has type numeric", `"riders" is a view`)
	check(t, err)
	c.adopt(file)
}

func TestAPlanOfShardsHasOnlyTheRoutingThatItIsTold(t *testing.T) {
	t.Parallel()
	c := newTier(t)
	c.addShard(layout{schema: unplannedSchema + "CREATE TABLE unlike (rider int PRIMARY KEY)"})
	c.addShard(layout{schema: unplannedSchema + "CREATE TABLE unlike (rider bigint PRIMARY KEY); CREATE TABLE lone (rider int PRIMARY KEY)"})
	for want, flags := range map[string][]string{
		"maybe  a row by primary key (id)": {"--route-by", "rider"},
		`no table has a column "ridr"`:     {"--routing", "{by: modulo}", "--route-by", "ridr", "--route-by", "id"},
	} {
		file, err := c.planned(flags, want)
		check(t, complain(err != nil && file == "", "%q gave a file", flags))
	}
	file, err := c.planned([]string{"--routing", "{by: modulo, buckets: 4}", "--route-by", "rider", "--reference", "cities",
		"--route-by", "codes=code", "--routing", "codes={by: hash, function: crc32}"},
		"5 of 11", "{name: trips, key: [rider, id], route_by: rider, columns: [", "keep a link table", "its routing is not known",
		"on shard 0, there is no table", "its key differs between shards 0 and 1")
	check(t, err)
	c.adopt(file)
}

// To drop any column of the identity stops the table's reads.
func TestAPlanAdvisesAnIdentityWithNoColumnOfAnotherProposal(t *testing.T) {
	t.Parallel()
	c := newTier(t)
	s := c.addShard(layout{schema: unplannedSchema + "CREATE TABLE checks (id int PRIMARY KEY, code int NOT NULL UNIQUE, slug text NOT NULL UNIQUE, owner int NOT NULL UNIQUE)"})
	_, err := c.planned([]string{"--table", "checks"}, `"checks" ("id", "code");`, `"checks" ("id", "slug");`)
	check(t, err)
	s.exec("CREATE UNIQUE INDEX chosen ON checks (id, code); ALTER TABLE checks REPLICA IDENTITY USING INDEX chosen")
	_, err = c.planned([]string{"--table", "checks"}, "yes    a row by (code)", `"checks" ("id", "code", "owner");`)
	check(t, err)
}

func TestAPlanDoesNotTakeAShardsMembersForShards(t *testing.T) {
	t.Parallel()
	c := newTier(t)
	c.addShard(layout{store: pgtest.Options{Replicas: 1}})
	s := c.shards[0]
	printed, _ := exec.Command(binary(t), "doctor", "--plan", "--routing", "{by: modulo}", "--route-by", "id", s.Primary().DSN, s.Members[1].DSN).CombinedOutput()
	check(t, complain(strings.Contains(string(printed), "it is a replica, perhaps of another shard"), "the plan is:\n%s", printed))
}
