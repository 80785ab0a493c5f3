package aside

import (
	"context"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/freshet/freshet/baseline/pool"
	"github.com/freshet/freshet/internal/lab/nap"
)

// replyTime is ample for a server to answer a batch.
const replyTime = 400 * time.Microsecond

// round reads from all servers as Freshet's client does: one goroutine writes to each, sleeps once
// and collects the answers, and reads of one key share a request.
type round struct {
	*client
	servers []request
	// next links each read to another of the same key, or holds -1.
	next []int
	// recent has the place in a request of some key with that hash. It may be out of date.
	recent [256]int
}

// request is one server's part of a round.
type request struct {
	conn   pool.Conn
	hangUp func()
	keys   []string
	// first has a read for each key.
	first []int
	err   error
}

func newRound(c *client) *round {
	return &round{client: c, servers: make([]request, len(c.Pool.Addrs))}
}

func (r *round) run(reads []read, sleeper *nap.Sleeper) {
	r.divide(reads)
	for server := range r.servers {
		if q := &r.servers[server]; len(q.keys) > 0 {
			q.err = r.ask(server, q)
		}
	}
	sleeper.Sleep(min(r.Linger/4, replyTime))
	for server := range r.servers {
		if q := &r.servers[server]; len(q.keys) > 0 {
			r.collect(server, q, reads)
			q.keys, q.first = q.keys[:0], q.first[:0]
		}
	}
}

func (r *round) divide(reads []read) {
	r.next = r.next[:0]
	for i := range reads {
		key := reads[i].key
		q, place := &r.servers[r.Pool.Route(key)], &r.recent[xxhash.Sum64String(key)>>56]
		if *place >= len(q.keys) || q.keys[*place] != key {
			*place, q.keys, q.first = len(q.keys), append(q.keys, key), append(q.first, -1)
		}
		r.next, q.first[*place] = append(r.next, q.first[*place]), i
	}
}

func (r *round) ask(server int, q *request) (err error) {
	if q.conn == nil {
		if q.conn, err = r.Pool.Dial(r.Pool.Addrs[server]); err != nil {
			return err
		}
		closeNow := q.conn.Close
		cancel := context.AfterFunc(r.Pool.Context(), closeNow)
		q.hangUp = func() { cancel(); closeNow() }
	}
	return q.conn.Ask(q.keys)
}

func (r *round) collect(server int, q *request, reads []read) {
	done := 0
	if q.err == nil {
		q.err = q.conn.Answers(len(q.keys), func(place int, item pool.Item) {
			done++
			for i := q.first[place]; i >= 0; i = r.next[i] {
				if r.found(server, &reads[i], item); item.State == pool.Won {
					item.State = pool.Leased
				}
			}
		})
	}
	if q.err != nil && q.conn != nil {
		q.hangUp()
		q.conn = nil
	}
	for _, first := range q.first[done:] {
		for i := first; i >= 0; i = r.next[i] {
			r.reads[server].Add(reads[i])
		}
	}
}
