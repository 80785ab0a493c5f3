package scout

import (
	"bytes"
	"reflect"
	"slices"
	"testing"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/changes"
)

const segmentBytes = 16 << 20

// capture is the head of one segment of a real log.
type capture struct {
	tables *tables
	start  wal.LSN
	bytes  []byte
}

func captureLog(t testing.TB) capture {
	shard := shardtest.Start(t, pgtest.Options{})
	shard.Spec.Routing = keyspace.Routing{By: keyspace.Hash, Function: "crc32", Buckets: 10}
	shard.Spec.Tables = []config.Table{{Name: "late"}, {Name: "paired"}}
	shard.SetUp(variedTables)
	shard.Exec("SELECT pg_switch_wal(); CHECKPOINT")
	for _, sql := range []string{
		"INSERT INTO late (id, body) VALUES (100, NULL), (101, repeat('compressed', 900)), (102, " + bodies[5] + ")",
		"BEGIN; SAVEPOINT s; UPDATE late SET id = 103 WHERE id = 102; DELETE FROM late WHERE id = 100; COMMIT",
		"COPY late (id) FROM PROGRAM 'seq 200 210'",
		"INSERT INTO paired VALUES ('body', gen_random_uuid(), 1, 1, repeat('v', 200))",
		"BEGIN; LOCK late; ROLLBACK; UPDATE paired SET s = 2",
	} {
		shard.Exec(sql)
	}
	conn, err := shard.Target(shard.Primary()).Connect(t.Context(), postgres.ConnOptions{Purpose: postgres.Scout})
	shardtest.Must(t, err)
	defer postgres.Close(conn)
	end := shard.Flushed()
	c := capture{start: end - end%segmentBytes}
	c.tables, _, err = loadTables(t.Context(), conn, shard.Spec)
	shardtest.Must(t, err)
	c.bytes = pgtest.Value[[]byte](t, shard.Primary(),
		"SELECT pg_read_binary_file('pg_wal/' || pg_walfile_name('"+end.String()+"'), 0, $1)", int64(end-c.start))
	return c
}

// read returns the commits in a log that arrives in pieces of a size, and how far it got.
func (c capture) read(log []byte, pieceBytes int) ([]origin.Commit, wal.LSN, error) {
	reader, d := newLogReader(c.start, segmentBytes), newDecoder(c.tables, origin.ScoutStart{}, new(changes.Memory))
	for piece := range slices.Chunk(log, pieceBytes) {
		if err := reader.read(piece, d.decode); err != nil {
			return d.take(), reader.through, err
		}
	}
	return d.take(), reader.through, nil
}

// However the log is cut up or damaged, what a scout says of it is true as far as it claims to have got.
func FuzzDamagedLog(f *testing.F) {
	c := captureLog(f)
	all, _, err := c.read(c.bytes, len(c.bytes))
	if err != nil || len(all) != 5 {
		f.Fatalf("the intact log has %d commits (%v), want 5", len(all), err)
	}
	for _, at := range []uint32{0, 2, 8, 40, 44, 48, pageBytes, pageBytes + 2, pageBytes + 30, uint32(len(c.bytes) - 20)} {
		f.Add(uint16(at), at, []byte{0})
		f.Add(uint16(at), at, []byte{1})
	}
	f.Fuzz(func(t *testing.T, pieceBytes uint16, at uint32, damage []byte) {
		log := bytes.Clone(c.bytes)
		for i, bits := range damage {
			log[(int(at)+i)%len(log)] ^= bits
		}
		got, through, err := c.read(log, int(pieceBytes)+1)
		want := slices.DeleteFunc(slices.Clone(all), func(commit origin.Commit) bool { return commit.End > through })
		if len(got)+len(want) > 0 && !reflect.DeepEqual(got, want) || bytes.Equal(log, c.bytes) && len(got) < len(all) {
			t.Errorf("through %s (%v): got %v, want %v", through, err, got, want)
		}
	})
}

// Behind a good checksum, no bytes make the decoder panic or name a key that no read could.
func FuzzRecord(f *testing.F) {
	c := captureLog(f)
	// Each fuzzing process has a server of its own, whose tables are in the same files.
	shardtest.Must(f, newLogReader(c.start, segmentBytes).read(c.bytes, func(r record) error {
		f.Add(uint8(r.manager), r.info, bytes.Clone(r.body))
		return nil
	}))
	f.Fuzz(func(t *testing.T, by, info uint8, body []byte) {
		d := newDecoder(c.tables, origin.ScoutStart{}, new(changes.Memory))
		_ = d.decode(record{end: 1, format: formats[0xD118], manager: manager(by), info: info, body: body})
		for _, change := range d.writes(0).Commit().Changes {
			if name, _ := keyspace.TableName(change.Key); name != "late" && name != "paired" || len(change.Key) > keyspace.MaxKeyBytes {
				t.Errorf("got the key %q", change.Key)
			}
		}
	})
}
