package updater

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"log/slog"
	"strconv"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/freshet/freshet/baseline/batch"
	"github.com/freshet/freshet/baseline/entry"
	"github.com/freshet/freshet/internal/lab/bench/trips"
	"github.com/freshet/freshet/internal/postgres/setup"
)

// Slot is the updater's logical replication slot. It is permanent, so a broken stream resumes.
const Slot = "baseline"

// The sandbox delays and cuts the streams whose application_name has this form.
const parameters = "&replication=database&application_name=freshet:baseline:stream"

// markEvery is how often, in the time of the commits, the servers are told how far the stream has come.
const markEvery = 50 * time.Millisecond

func follow(ctx context.Context, url string, emit func(change), mark func(time.Time)) error {
	s := &stream{emit: emit, mark: mark}
	for ctx.Err() == nil {
		slog.Warn("the stream ended", "error", s.run(ctx, url))
		time.Sleep(100 * time.Millisecond)
	}
	return ctx.Err()
}

type stream struct {
	emit   func(change)
	mark   func(committed time.Time)
	marked time.Time
	// received is the end of the last commit whose changes were all emitted.
	received pglogrepl.LSN
}

// paced reads many commits at once, where waking for each would be most of the updater's cost.
type paced struct {
	io.Reader
	behind bool
}

func (p *paced) Read(into []byte) (int, error) {
	if !p.behind {
		batch.Linger(readEvery)
	}
	n, err := p.Reader.Read(into)
	p.behind = n > len(into)/8
	return n, err
}

func (s *stream) run(ctx context.Context, url string) error {
	config, err := pgconn.ParseConfig(url + parameters)
	if err != nil {
		return err
	}
	config.BuildFrontend = func(r io.Reader, w io.Writer) *pgproto3.Frontend {
		return pgproto3.NewFrontend(bufio.NewReaderSize(&paced{Reader: r}, 256<<10), w)
	}
	conn, err := pgconn.ConnectConfig(ctx, config)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	defer context.AfterFunc(ctx, func() { conn.Conn().Close() })()
	err = pglogrepl.StartReplication(ctx, conn, Slot, s.received, pglogrepl.StartReplicationOptions{
		PluginArgs: []string{"proto_version '1'", "publication_names '" + setup.Publication + "'"},
	})
	for confirmed := time.Now(); err == nil; {
		var replyNow bool
		if replyNow, err = s.receive(conn); err == nil && (replyNow || time.Since(confirmed) > time.Second) {
			confirmed = time.Now()
			err = pglogrepl.SendStandbyStatusUpdate(ctx, conn, pglogrepl.StandbyStatusUpdate{WALWritePosition: s.received})
		}
	}
	return err
}

func (s *stream) receive(conn *pgconn.PgConn) (replyNow bool, err error) {
	// Watching a context would cost more than decoding the message.
	message, err := conn.ReceiveMessage(context.Background())
	if failure, ok := message.(*pgproto3.ErrorResponse); ok {
		return false, pgconn.ErrorResponseToPgError(failure)
	}
	data, ok := message.(*pgproto3.CopyData)
	if !ok {
		return false, err
	}
	if data.Data[0] == pglogrepl.PrimaryKeepaliveMessageByteID {
		keepalive, err := pglogrepl.ParsePrimaryKeepaliveMessage(data.Data[1:])
		return keepalive.ReplyRequested, err
	}
	record, err := pglogrepl.ParseXLogData(data.Data[1:])
	if err != nil {
		return false, err
	}
	decoded, err := pglogrepl.Parse(record.WALData)
	switch m := decoded.(type) {
	case *pglogrepl.InsertMessage:
		err = s.changed(m.Tuple.Columns)
	case *pglogrepl.UpdateMessage:
		err = s.changed(m.NewTuple.Columns)
	case *pglogrepl.DeleteMessage:
		err = s.changed(m.OldTuple.Columns)
	case *pglogrepl.CommitMessage:
		if s.received = m.TransactionEndLSN; m.CommitTime.Sub(s.marked) >= markEvery {
			s.marked = m.CommitTime
			s.mark(m.CommitTime)
		}
	}
	return false, err
}

// changed takes the columns id, status, body and rev. A delete has only the first.
func (s *stream) changed(columns []*pglogrepl.TupleDataColumn) error {
	id, err := strconv.ParseInt(string(columns[0].Data), 10, 64)
	if err != nil || len(columns) != 4 {
		return fmt.Errorf("a change with the key %q and %d columns is not of the table trips", columns[0].Data, len(columns))
	}
	c := change{key: trips.ID(id).CacheKey()}
	if rev, err := strconv.ParseInt(string(columns[3].Data), 10, 64); err == nil && columns[2].DataType == pglogrepl.TupleDataTypeText {
		c.entry = entry.Trip{ID: id, Status: string(columns[1].Data), Body: string(columns[2].Data), Rev: rev}.Encode()
	}
	s.emit(c)
	return nil
}
