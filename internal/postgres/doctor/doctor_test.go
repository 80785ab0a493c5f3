package doctor

import (
	"io"
	"net"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/postgres/setup"
)

const admit = "SELECT freshet.admit()"

// expect examines a store, which must have exactly one finding for each wanted piece of text.
func expect(t *testing.T, spec config.Spec, wanted ...string) Report {
	t.Helper()
	report := Examine(t.Context(), spec, nil)
	ok := len(report.Findings) == len(wanted)
	for _, want := range wanted {
		ok = ok && slices.ContainsFunc(report.Findings, func(f Finding) bool {
			return f.Fix != "" && strings.Contains(string(f.Severity)+": "+f.Where+": "+f.Problem+": "+f.Fix, want)
		})
	}
	if !ok {
		var text strings.Builder
		shardtest.Must(t, report.Print(&text))
		t.Fatalf("want %q, got:\n%s", wanted, &text)
	}
	return report
}

// with returns the shard's configuration after a change.
func with(shard *shardtest.Shard, change func(*config.Shard)) config.Spec {
	spec, changed := shard.Spec, shard.Spec.Shards[0]
	changed.Members = slices.Clone(changed.Members)
	change(&changed)
	spec.Shards = []config.Shard{changed}
	return spec
}

func reconfigure(t *testing.T, m *pgshard.Member, setting, value string) {
	t.Helper()
	pgtest.Exec(t, m, alterSystem(setting, "'"+value+"'"))
	pgtest.Exec(t, m, "SELECT pg_reload_conf()")
	shardtest.AwaitSQL(t, m, "SELECT current_setting('"+setting+"') = '"+value+"'")
}

func TestAPlainServerIsToldWhatItLacks(t *testing.T) {
	t.Parallel()
	shard := shardtest.Start(t, pgtest.Options{Settings: map[string]string{
		"wal_level": "replica", "max_wal_senders": "4", "max_slot_wal_keep_size": "-1",
	}})
	settings := []string{"fault: shard 0 member s0m0: wal_level is replica", "SET max_wal_senders = 16", "max_slot_wal_keep_size is unlimited"}
	expect(t, shard.Spec, append(settings, "there is no table")...)
	shard.Exec(shardtest.Trips)
	expect(t, shard.Spec, append(settings, "freshet setup")...)
	shard.Exec("ALTER ROLE freshet NOREPLICATION")
	expect(t, shard.Spec, append(settings, "ALTER ROLE freshet REPLICATION")...)
	shard.Exec("DROP ROLE freshet")
	expect(t, shard.Spec, "which creates the role")
	shard.Primary().Kill()
	expect(t, shard.Spec, "that the server is running")
}

func TestRightsAndPublicationBeyondWhatIsNeeded(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{})
	expect(t, shard.Spec)
	expect(t, with(shard, func(s *config.Shard) { s.Members[0].URL = shard.Primary().DSN }), "is a superuser")
	shard.Exec("GRANT UPDATE (body) ON trips TO freshet; CREATE TABLE extra (); ALTER PUBLICATION freshet ADD TABLE extra")
	expect(t, shard.Spec, `may write to "public"."trips"`, `"public"."extra" is published but not cached`)
}

func TestSynchronousSettingsAreHeldToTheDeclaredAcks(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{Replicas: 2})
	primary := shard.Primary()
	expect(t, shard.Spec)

	shard.Exec("CREATE ROLE batch; ALTER ROLE batch SET synchronous_commit = local")
	expect(t, shard.Spec, "ALTER ROLE batch RESET synchronous_commit")
	shard.Exec("DROP ROLE batch")
	for names, want := range map[string]string{
		"":                    "fault: shard 0: acks is quorum, but as primary s0m0 waits for no replica",
		"*":                   "fault: shard 0: synchronous_standby_names on s0m0 has *",
		"ANY 1 (s0m1, spare)": "names spare, which is not a member",
	} {
		reconfigure(t, primary, "synchronous_standby_names", names)
		expect(t, shard.Spec, want)
	}
	pgtest.Exec(t, primary, alterSystem("synchronous_standby_names", quorumSetting(shard.Spec.Shards[0], 1)))
	reconfigure(t, primary, "synchronous_commit", "remote_write")
	expect(t, shard.Spec, "synchronous_commit is remote_write on s0m0")
	reconfigure(t, shard.Members[1], "hot_standby_feedback", "off")
	expect(t, with(shard, func(s *config.Shard) { s.Acks = config.AcksPrimary }),
		"another value of acks", "s0m1: hot_standby_feedback is off")
}

func TestAPrimaryThatWaitsForReplicasNeedsOneListed(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{Replicas: 2})
	expect(t, with(shard, func(s *config.Shard) { s.Acks, s.Members = config.AcksPrimary, s.Members[:1] }),
		"fault: shard 0: s0m0 waits for synchronous replicas, and none is a member",
		"another value of acks", "is not listed", "is not listed")
}

func TestMembersMustBeTheServersOfOneShard(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{Replicas: 2, Async: true})
	stranger := shardtest.StartWithTrips(t, pgtest.Options{}).Primary()
	address := func(member int, url string) config.Spec {
		return with(shard, func(s *config.Shard) { s.Members[member].URL, s.Members[member].FillURL = url, url })
	}
	expect(t, address(2, shard.Members[1].TierURL), "s0m1 and s0m2 are the same server")
	expect(t, address(2, stranger.TierURL), "not copies of one database system")
	expect(t, address(2, strings.Replace(shard.Members[2].TierURL, shard.Members[2].Addr, shard.Members[2].Addr+","+shard.Members[1].Addr, 1)), "several hosts")
	expect(t, with(shard, func(s *config.Shard) { s.Members[1].FillURL = s.Members[2].URL }), "fill_url reaches another server")
	expect(t, with(shard, func(s *config.Shard) { s.Members = s.Members[1:] }), "no member is a primary")
	expect(t, with(shard, func(s *config.Shard) { s.Members = s.Members[:2] }), `not listed, "s0m2"`)

	shardtest.Must(t, shard.Promote(t.Context(), shard.Members[1]))
	shard.Exec(admit)
	expect(t, shard.Spec, "s0m0 is a primary on timeline 1")
	marked := with(shard, func(s *config.Shard) { s.Members[0].Out = true })
	expect(t, marked, "s0m0 is marked out, but runs as a primary")
	shard.Members[0].Kill()
	expect(t, marked)
}

func TestAReplicaThatWasAheadOfThePromotedOneIsStranded(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{Replicas: 2, Async: true})
	behind := shard.Members[1]
	shardtest.Must(t, behind.Stop(t.Context()))
	shard.Exec("INSERT INTO trips VALUES (1)")
	shard.Settle()
	shard.Primary().Kill()
	shardtest.Must(t, behind.Start(t.Context()))
	shardtest.Must(t, shard.Promote(t.Context(), behind))
	shard.Exec(admit)
	expect(t, with(shard, func(s *config.Shard) { s.Members[0].Out = true }), "s0m2 has replayed writes that s0m1's timeline left behind")
}

func TestAPoolerMayCarryFillsOnly(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{})
	pooled := pgshard.TierURLAt(startPooler(t, shard.Primary().Addr))
	expect(t, with(shard, func(s *config.Shard) { s.Members[0].FillURL = pooled }))
	expect(t, with(shard, func(s *config.Shard) { s.Members[0].URL = pooled }), "goes through a connection pooler")
}

// startPooler relays to a server and, as poolers do, gives clients a process id of its own making.
func startPooler(t *testing.T, upstream string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	shardtest.Must(t, err)
	t.Cleanup(func() { listener.Close() })
	relay := func(client net.Conn) {
		defer client.Close()
		server, err := net.Dial("tcp", upstream)
		if err != nil {
			return
		}
		defer server.Close()
		go func() { _, _ = io.Copy(server, client) }()
		for from, to := pgproto3.NewFrontend(server, nil), pgproto3.NewBackend(nil, client); err == nil; err = to.Flush() {
			message, err := from.Receive()
			if err != nil {
				return
			}
			if key, ok := message.(*pgproto3.BackendKeyData); ok {
				key.ProcessID++
			}
			to.Send(message)
		}
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go relay(client)
		}
	}()
	return listener.Addr().String()
}

// tripsOnTwoShards routes by modulo.
func tripsOnTwoShards(t *testing.T) ([]*shardtest.Shard, config.Spec) {
	shards := []*shardtest.Shard{shardtest.Start(t, pgtest.Options{}), shardtest.Start(t, pgtest.Options{Number: 1})}
	spec := shards[0].Spec
	spec.Shards = append(spec.Shards, shards[1].Spec.Shards...)
	for i, shard := range shards {
		shard.Exec(shardtest.Trips)
		shard.Exec(setup.SQL(spec, keyspace.Shard(i), pgshard.TierRole))
	}
	return shards, spec
}

func TestEveryBucketNeedsExactlyOneOwner(t *testing.T) {
	t.Parallel()
	shards, spec := tripsOnTwoShards(t)
	expect(t, spec)
	expect(t, shards[0].Spec, "no shard has ever owned 5 buckets")
	swapped := spec
	swapped.Shards = []config.Shard{spec.Shards[1], spec.Shards[0]}
	expect(t, swapped, "shard 0: this database was set up as shard 1", "shard 1: this database was set up as shard 0")

	shards[0].Exec("SELECT freshet.close('{2,4}')")
	expect(t, spec, "warning: shard 0: a move has closed 2 buckets to writes")
	shardtest.Release(t, shards[0].Primary(), "{2,4}")
	gap := expect(t, spec, "shard 0 has released, and no shard has taken, 2 buckets")
	_, fix, _ := strings.Cut(gap.Findings[0].Fix, ": ")
	shards[0].Exec(fix)
	expect(t, spec)

	shards[0].Exec("SELECT freshet.seize('{1}', 9)")
	expect(t, spec, "shards 1 and 0 both own 1 bucket")
	shardtest.Release(t, shards[1].Primary(), "{1}")
	shards[1].Exec("ALTER TABLE trips ALTER id TYPE int")
	expect(t, spec, "the primary key of table trips differs between shards 0 and 1")
}

func TestNoFixLeavesCommitsWaitingForNamesThatNoReplicaHas(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{Replicas: 1, Async: true})
	renamed := with(shard, func(s *config.Shard) { s.Members[1].Name = "east" })
	reconfigure(t, shard.Primary(), "synchronous_standby_names", "*")
	expect(t, renamed, "first give each replica its member's name")
	reconfigure(t, shard.Primary(), "synchronous_standby_names", "ANY 1 (s0m0, east)")
	expect(t, renamed, "fault: shard 0: every commit on s0m0 waits")
}
