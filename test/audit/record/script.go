package record

import (
	"context"
	"errors"
	"sync"

	"github.com/jackc/pgx/v5"

	"github.com/freshet/freshet/test/audit/history"
)

// Script is a session whose every step a trial dictates, on keys that nobody else writes meanwhile.
// Its reads and writes are recorded like the load's.
type Script struct {
	actor *actor
	shard int
	keys  []int64
}

// NewScript reserves some of a shard's rarely used keys, until Close. No bucket may be moving.
func (r *Recorder) NewScript(shard, count int) *Script {
	s := &Script{actor: r.newActor(), shard: shard}
	s.actor.scripted = true
	all := r.keysOf(shard)
	for _, i := range s.actor.random.Perm(len(all)) {
		if key := all[i]; len(s.keys) < count && key >= r.load.HotKeys && r.locks[key].TryLock() {
			s.keys = append(s.keys, key)
		}
	}
	return s
}

// Close gives the keys back to the load.
func (s *Script) Close() { s.actor.unlock(s.keys) }

// WriteAsStranger rewrites the keys in another session.
func (s *Script) WriteAsStranger() error { return s.actor.newActor().mustWrite(put, s.keys) }

// Spill commits a transaction that rewrites the keys under a savepoint, which it then rolls back.
// The savepoint is too large for the decoder's memory if logical_decoding_work_mem is at its least.
func (s *Script) Spill() error { return s.actor.mustWrite(spill, s.keys) }

func (a *actor) mustWrite(kind change, keys []int64) error {
	if !a.write(kind, keys) {
		return errors.New("the write was not acknowledged")
	}
	return nil
}

// CoverShard adds a token for all that the shard's primary has flushed, whether or not the replicas hold it. The Go client
// gets such a token when a stranger commits right after it does. This is its query, since any other waits for the replicas.
func (s *Script) CoverShard(ctx context.Context) error {
	var token string
	a := s.actor
	err := pgx.BeginFunc(ctx, a.store.primary(s.shard).pool, func(tx pgx.Tx) error {
		if _, err := tx.Exec(ctx, "SET LOCAL freshet.commit = ''"); err != nil {
			return err
		}
		return tx.QueryRow(ctx, "SELECT freshet.token(VARIADIC $1::pg_catalog.text[]) /* commit observed */", []string{}).Scan(&token)
	})
	a.advance(a.token+","+token, a.log.Now(), s.keys)
	return err
}

// MultiGet reads the keys in one call of a Go client that waits for a silent node.
func (s *Script) MultiGet() {
	s.actor.clients = []client{s.actor.unhedged}
	s.actor.read(history.Multi, s.keys, s.actor.standing)
}

// ReadAt reads the keys at one node, each with the token that the session has now.
func (s *Script) ReadAt(node int) {
	var reads sync.WaitGroup
	for _, key := range s.keys {
		borrower := s.actor.newActor(s.actor.pinned[node])
		reads.Go(func() { borrower.read(history.Single, []int64{key}, s.actor.standing) })
	}
	reads.Wait()
}

// WithoutWrites runs a step while nobody writes to a shard. No bucket may be moving.
func (r *Recorder) WithoutWrites(shard int, step func() error) error {
	keys := r.keysOf(shard)
	for _, key := range keys {
		r.locks[key].Lock()
	}
	defer r.unlock(keys)
	return step()
}

// Truncate empties a shard, as a recorded write. No bucket may be moving.
func (r *Recorder) Truncate(shard int) error {
	return r.WithoutWrites(shard, func() error {
		a, keys := r.newActor(r.shared...), r.keysOf(shard)
		err := a.mustWrite(truncate, keys)
		a.read(history.Multi, keys[:min(len(keys), 8)], a.standing)
		return err
	})
}
