package commit

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"os"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
)

const (
	// abandonTimeout is how long pgx, too, tries to end a statement whose context has ended.
	abandonTimeout = 15 * time.Second
	// A cancel request that finds the backend between two statements does nothing, so it is repeated.
	firstCancelPause, longestCancelPause = 50 * time.Millisecond, time.Second
)

// exchange sends so many queries at once, and passes each message of their replies to note. It speaks
// the protocol itself, because pgx shows notices only to a handler that was set before the connection
// was made. If it returns an error, conn is closed.
func exchange(ctx context.Context, db *pgx.Conn, query []byte, count int, note func(pgproto3.BackendMessage)) error {
	conn := db.PgConn()
	socket := conn.Conn()
	write := func() {
		if _, err := socket.Write(query); err != nil {
			_ = socket.Close()
		}
	}
	var writing sync.WaitGroup
	if takesAtOnce(socket, query) {
		write()
	} else {
		writing.Go(write) // The server stops reading a long query while nobody takes its notices.
	}

	// Only the reading is interrupted, since the server would wait for the rest of a torn query.
	interrupted := make(chan struct{})
	stop := context.AfterFunc(ctx, func() {
		defer close(interrupted)
		if socket.SetReadDeadline(time.Now().Add(graceOn(db))) != nil {
			_ = socket.Close()
		}
	})
	var err error
	for ; count > 0 && err == nil; count-- {
		err = receiveReply(func() (pgproto3.BackendMessage, error) { return conn.ReceiveMessage(context.Background()) }, note)
	}
	if !stop() {
		<-interrupted
		if !conn.IsClosed() {
			_ = socket.SetReadDeadline(time.Time{})
		}
	}
	if err != nil {
		abandon(conn)
		return cmp.Or(ctx.Err(), err)
	}
	writing.Wait()
	return nil
}

// shortQueryBytes fit in the smallest buffer that the kernel gives a socket.
const shortQueryBytes = 2048

// takesAtOnce reports whether a write cannot wait, and so needs no goroutine, which would wake a thread.
// The kernel's buffer is empty, since the server has answered all that was sent. A connection of the application's own may have none.
func takesAtOnce(socket net.Conn, query []byte) bool {
	switch socket := socket.(type) {
	case *tls.Conn:
		return takesAtOnce(socket.NetConn(), query)
	case *net.TCPConn, *net.UnixConn:
		return len(query) <= shortQueryBytes
	}
	return false
}

func receiveReply(receive func() (pgproto3.BackendMessage, error), note func(pgproto3.BackendMessage)) error {
	for {
		message, err := receive()
		if err != nil {
			return err
		}
		note(message)
		if _, last := message.(*pgproto3.ReadyForQuery); last {
			return nil
		}
	}
}

// abandon closes conn, and ends its query in the background. A backend that waits for a replica or a
// lock does not notice a closed socket, so it is cancelled until it has replied.
func abandon(conn *pgconn.PgConn) {
	taken, err := conn.Hijack()
	if err != nil {
		return // the connection failed, and pgx has sent its own cancel request
	}
	ctx, cancel := context.WithTimeout(context.Background(), abandonTimeout)
	replied := make(chan struct{})
	go func() {
		defer close(replied)
		// A reader of pgx's may still have the interruption to deliver.
		for errors.Is(receiveReply(taken.Frontend.Receive, func(pgproto3.BackendMessage) {}), os.ErrDeadlineExceeded) && ctx.Err() == nil {
		}
	}()
	go func() {
		defer cancel()
		cancelUntil(ctx, conn, replied)
		_ = taken.Conn.Close()
		// Until this is closed, a pgxpool counts the connection and opens no other in its place.
		select {
		case <-conn.CleanupDone():
		default:
			close(conn.CleanupDone())
		}
	}()
}

// cancelUntil never leaves a request unanswered: PgBouncer 1.18 exits if a client goes while its request is under way.
func cancelUntil(ctx context.Context, conn *pgconn.PgConn, replied <-chan struct{}) {
	for pause := firstCancelPause; ; pause = min(2*pause, longestCancelPause) {
		_ = conn.CancelRequest(ctx)
		select {
		case <-replied:
			return
		case <-ctx.Done():
			return
		case <-time.After(pause):
		}
	}
}
