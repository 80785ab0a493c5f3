package aside

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
)

const (
	// memorySpan is how far behind the cache is assumed to be at most: the bench's staleness bound.
	memorySpan = 2 * time.Second
	// newest is the floor that only the primary can meet.
	newest int64 = math.MaxInt64
)

// memory holds what a session has lately written, or read from the store. The cache may not have
// that yet. Unless entries are Copied, hits need no note, since the
// updater never puts an older version over a newer one.
type memory struct {
	mu    sync.Mutex
	notes []note
}

type note struct {
	key   string
	floor int64
	at    time.Time
}

func (m *memory) raise(key string, floor int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.notes = append(m.notes, note{key, floor, time.Now()})
}

func (m *memory) floor(key string) (floor int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for len(m.notes) > 0 && time.Since(m.notes[0].at) > memorySpan {
		m.notes = m.notes[1:]
	}
	for _, n := range m.notes {
		if n.key == key {
			floor = max(floor, n.floor)
		}
	}
	return floor
}

// Commit sends the session's next reads of the keys to the primary. Unlike asking for a log
// position, that adds nothing to the cost of a write.
func (r Reader) Commit(ctx context.Context, tx pgx.Tx, keys ...string) error {
	primary := tx.Conn().PgConn().Conn().RemoteAddr()
	err := tx.Commit(ctx)
	if err == nil {
		r.client().Store.Committed(primary.String())
	}
	for _, key := range keys {
		r.session.raise(key, newest)
	}
	return err
}
