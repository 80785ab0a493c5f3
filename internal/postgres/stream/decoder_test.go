package stream

import (
	"encoding/binary"
	"errors"
	"net"
	"runtime"
	"strconv"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/postgres/changes"
)

// message builds pgoutput's messages, for histories that a real member cannot be made to send on cue.
type message []byte

func (m message) u16(n uint16) message  { return binary.BigEndian.AppendUint16(m, n) }
func (m message) u32(n uint32) message  { return binary.BigEndian.AppendUint32(m, n) }
func (m message) u64(n uint64) message  { return binary.BigEndian.AppendUint64(m, n) }
func (m message) text(s string) message { return append(m, s...) }

type script struct {
	catalog *origin.Catalog
	oid     uint32
}

func newScript(t testing.TB) script {
	shard := shardtest.StartWithTrips(t, pgtest.Options{})
	return script{shard.Catalog(), pgtest.Value[uint32](t, shard.Primary(), "SELECT 'trips'::regclass::oid")}
}

func (s script) decoder(t testing.TB) *decoder {
	d := newDecoder(new(changes.Memory))
	t.Cleanup(d.close)
	shardtest.Must(t, d.use(s.catalog))
	feed(t, d, s.relation())
	return d
}

func (s script) relation() message {
	return message{kindRelation}.u32(s.oid).text("public\x00trips\x00d").u16(2).
		text("\x01id\x00").u32(pgtype.Int8OID).u32(0).text("\x00body\x00").u32(pgtype.TextOID).u32(0)
}

// insert is part of a segment if it has a writer.
func (s script) insert(writer uint32, id int, body string) message {
	m := message{kindInsert}
	if writer != 0 {
		m = m.u32(writer)
	}
	m = m.u32(s.oid).text("N").u16(2)
	for _, value := range []string{strconv.Itoa(id), body} {
		m = m.text("t").u32(uint32(len(value))).text(value)
	}
	return m
}

func beginning(xid uint32) message { return message{kindBegin}.u64(0).u64(0).u32(xid) }
func ending(end uint64) message    { return message{kindCommit, 0}.u64(0).u64(end).u64(0) }
func segment(xid uint32) message   { return message{kindStreamStart}.u32(xid).text("\x01") }
func segmentedEnding(xid uint32, end uint64) message {
	return message{kindStreamCommit}.u32(xid).text("\x00").u64(0).u64(end).u64(0)
}

func feed(t testing.TB, d *decoder, messages ...message) {
	for _, m := range messages {
		if _, err := d.decode(over(m)); err != nil {
			t.Fatal(err)
		}
	}
}

func TestEveryEndOfATransactionGivesItsMemoryBack(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	d := s.decoder(t)
	for xid := uint32(1); xid <= 3; xid++ {
		feed(t, d, segment(xid), s.insert(xid, 1, "x"), message{kindStreamStop})
	}
	feed(t, d, beginning(4), s.insert(0, 1, "x"))
	each := d.memory.Bytes() / 4
	feed(t, d, ending(1), message{kindStreamAbort}.u32(1).u32(1), segmentedEnding(2, 2), beginning(5), s.insert(0, 1, "x"))
	open := d.memory.Bytes()
	if d.close(); each == 0 || open != 2*each || d.memory.Bytes() != 0 {
		t.Errorf("a transaction takes %d bytes, two hold %d, and %d are left", each, open, d.memory.Bytes())
	}
}

func TestAKeepaliveInsideACommitDoesNotMoveTheStream(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	near, far := net.Pipe()
	sink := &reader{t: t, through: 1}
	sink.catalog.Store(s.catalog)
	r := &receiver{link: newLink(near), sink: sink, decoder: s.decoder(t)}
	data := func(m message) message { return append(message{'w'}.u64(0).u64(0).u64(0), m...) }
	keepalive := func(at uint64) message { return message{'k'}.u64(at).u64(0).text("\x00") }

	for i, step := range []struct {
		message message
		through wal.LSN
	}{
		{keepalive(10), 10},
		{data(beginning(7)), 10},
		{keepalive(30), 10},
		{data(s.insert(0, 1, "")), 10},
		{data(ending(20)), 20},
		{keepalive(15), 20},
		{data(segment(8)), 20},
		{keepalive(40), 40}, // a segment's transaction has not committed
	} {
		// One byte at a time, so that every message arrives in pieces.
		for _, b := range append(message{'d'}.u32(uint32(4+len(step.message))), step.message...) {
			go func() { _, _ = far.Write([]byte{b}) }()
			_, err := r.link.fill(r.feedbackDue)
			shardtest.Must(t, errors.Join(err, r.drain()))
			r.deliver()
		}
		if sink.position() != step.through {
			t.Fatalf("step %d: through %s, want %s", i, sink.position(), step.through)
		}
	}
}

func FuzzDecoderSurvivesAnyMessages(f *testing.F) {
	s := newScript(f)
	f.Add([]byte(beginning(1)), []byte(s.insert(0, 1, "a")), []byte(ending(9)))
	f.Add([]byte(segment(1)), []byte(s.insert(2, 1, "a")), []byte{kindStreamStop})
	f.Add([]byte(s.relation()), []byte(beginning(1)), []byte(message{kindTruncate}.u32(1).text("\x00").u32(s.oid)))
	f.Fuzz(func(t *testing.T, first, second, third []byte) {
		d := s.decoder(t)
		for _, m := range [][]byte{first, second, third, ending(99)} {
			if _, err := d.decode(over(m)); err != nil {
				if !errors.Is(err, errMalformed) {
					t.Fatal(err)
				}
				break
			}
		}
		for _, commit := range d.finished() {
			for _, change := range commit.Changes {
				if !strings.HasPrefix(change.Key, "trips:") || (change.Op == origin.Put) != (change.Row != nil) {
					t.Fatalf("decoded %+v", change)
				}
			}
		}
	})
}

func BenchmarkDecode(b *testing.B) {
	s := newScript(b)
	body := strings.Repeat("x", 400)
	b.Run("a commit of one row", func(b *testing.B) {
		d, messages := s.decoder(b), []message{beginning(1), s.insert(0, 1234567, body), ending(1)}
		b.ReportAllocs()
		for b.Loop() {
			feed(b, d, messages...)
			d.finished()
		}
	})
	b.Run("a commit of a million rows", func(b *testing.B) {
		d, row := s.decoder(b), s.insert(1, 1234567, body)
		b.ReportAllocs()
		for b.Loop() {
			feed(b, d, segment(1))
			for range 1_000_000 {
				feed(b, d, row)
			}
			feed(b, d, message{kindStreamStop}, segmentedEnding(1, 1))
			d.finished()
		}
	})
}

// BenchmarkReach times how long after a write that the stream does not carry has been
// acknowledged a replica's stream passes it.
func BenchmarkReach(b *testing.B) {
	shard := shardtest.StartWithTrips(b, pgtest.Options{Replicas: 1})
	shard.Exec("CREATE TABLE elsewhere (n int)")
	r := follow(b, shard, shard.Members[1])
	r.confirmable.Store(uint64(wal.Never))
	writer := pgtest.Connect(b, shard.Primary().DSN)
	for b.Loop() {
		b.StopTimer()
		var inside wal.LSN
		shardtest.Must(b, writer.QueryRow(b.Context(),
			"INSERT INTO elsewhere VALUES (1) RETURNING (pg_current_wal_insert_lsn() - '0/0')::bigint").Scan(&inside))
		b.StartTimer()
		for r.position() <= inside {
			runtime.Gosched()
		}
	}
}

func BenchmarkForceRecord(b *testing.B) {
	shard := shardtest.StartWithTrips(b, pgtest.Options{})
	for b.Loop() {
		shardtest.Must(b, ForceRecord(b.Context(), shard.Target(shard.Primary())))
	}
}
