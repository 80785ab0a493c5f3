package record

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/freshet/freshet/test/audit/history"
)

const readTimeout = 600 * time.Millisecond

// actor does one thing at a time, in one session. Its token passes between clients as text.
type actor struct {
	*Recorder
	random  *rand.Rand
	clients []client
	// running tells the load's actors from those that set the scene.
	running bool
	// crowded says that the actor is one of Load.Crowd.
	crowded bool
	// eager says that it pauses a tenth as long, and leaves out strict reads, which would hold it up.
	eager bool
	// scripted says that it belongs to a Script, whose steps may take long.
	scripted bool
	standing
}

// standing is a session's token at one moment, and the keys that it had just touched.
type standing struct {
	session history.Session
	token   string
	asOf    history.Time
	keys    []int64
}

// shelf keeps past standings for other actors to borrow.
type shelf struct {
	mu   sync.Mutex
	past []standing
}

func (s *shelf) add(st standing) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.past = append(s.past, st)
}

// borrow favours the newest, but may go back far enough to cross a failover or a move.
func (s *shelf) borrow(random *rand.Rand) standing {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.past[len(s.past)-1-random.IntN(min(len(s.past), 1<<random.IntN(15)))]
}

func (a *actor) advance(token string, at history.Time, keys []int64) {
	a.token, a.asOf, a.keys = token, at, keys
	if token != "" {
		a.shelf.add(a.standing)
	}
}

func (a *actor) run(ctx context.Context, writes bool) {
	a.running = true
	for pause(ctx, a.think()) {
		if writes && a.random.IntN(3) == 0 {
			a.writeAny()
		} else {
			a.readAny()
		}
	}
}

func (a *actor) think() time.Duration {
	if a.crowded {
		return a.load.Think - a.log.Now()%a.load.Think
	}
	if a.eager {
		return time.Duration(a.random.ExpFloat64() * float64(a.load.Think) / 10)
	}
	return time.Duration(a.random.ExpFloat64() * float64(a.load.Think))
}

func (a *actor) patience() time.Duration {
	if a.crowded && a.random.IntN(16) == 0 {
		return time.Duration(a.random.Int64N(int64(time.Millisecond)))
	}
	return readTimeout
}

func (a *actor) anyKey() int64 {
	if a.random.IntN(3) == 0 {
		return a.random.Int64N(a.load.Keys)
	}
	return a.random.Int64N(a.load.HotKeys)
}

func (a *actor) writeAny() {
	kind, count := changes[a.random.IntN(len(changes))], 1
	if kind == rekey || a.random.IntN(5) == 0 {
		count = 2 + a.random.IntN(4)
	}
	var keys []int64
	for try := 0; try < 12 && len(keys) < count; try++ {
		key := a.anyKey()
		if (keys == nil || a.store.owner(key) == a.store.owner(keys[0])) && a.locks[key].TryLock() {
			keys = append(keys, key)
		}
	}
	if keys == nil {
		return
	}
	acknowledged := a.write(kind, keys)
	a.unlock(keys)
	if acknowledged {
		// The moment after a write is when a stale answer is likeliest.
		if a.random.IntN(3) == 0 {
			a.read(history.Strict, keys[:1], standing{})
		} else {
			a.read(history.Single, keys[:1], a.standing)
		}
	}
}

func (a *actor) readAny() {
	var with standing
	switch a.random.IntN(5) {
	case 0, 1:
		with = a.standing
	case 2:
		with = a.shelf.borrow(a.random)
	}
	keys := []int64{a.anyKey()}
	if with.keys != nil && a.random.IntN(3) > 0 {
		keys[0] = with.keys[a.random.IntN(len(with.keys))]
	}
	switch draw := a.random.IntN(8); {
	case draw < 2 && !a.eager:
		a.read(history.Strict, keys, with)
	case draw == 2:
		for range 1 + a.random.IntN(6) {
			if key := a.anyKey(); !slices.Contains(keys, key) {
				keys = append(keys, key)
			}
		}
		a.read(history.Multi, keys, with)
	default:
		a.read(history.Single, keys, with)
	}
}

// read makes one call, records it, and returns the keys that got no answer.
func (a *actor) read(mode history.Mode, keys []int64, with standing) (unanswered []int64) {
	patience := a.patience()
	via := a.clients[a.random.IntN(len(a.clients))]
	_, slow := via.(slowClient)
	if _, deep := via.(deepClient); slow || deep || a.scripted {
		patience = slowTimeout
	}
	var took atomic.Int64
	ctx, cancel := context.WithTimeout(context.WithValue(context.Background(), tookKey{}, &took), patience)
	defer cancel()
	own := with.session == a.session && with.asOf == a.asOf
	call := history.Read{
		Mode: mode, Via: via.String(), Start: a.log.Now(),
		Session: with.session, AsOf: with.asOf, Token: with.token, Borrowed: with.session != 0 && !own,
	}
	replies, next := via.read(ctx, request{
		keys: keyNames(keys), strict: mode == history.Strict, inSession: with.session != 0, token: with.token,
	})
	call.End, call.Next = a.log.Now(), next

	var reads []history.Read
	for i, key := range keys {
		if i > 0 && key == keys[i-1] && replies[i].same(replies[i-1]) {
			reads[len(reads)-1].Repeats++
			continue
		}
		r, err := call, replies[i].err
		r.Key, r.Outcome, r.Fresh = key, history.Answered, replies[i].fresh
		if err != nil {
			r.Outcome = via.classify(err)
			// A caller that gave the tier little time to answer is not owed a retryable error.
			if time.Duration(took.Load()) < readTimeout/2 && errors.Is(err, context.DeadlineExceeded) {
				r.Outcome = history.Refused
			}
		} else if r.Row, r.Added, err = decode(key, replies[i].row); err != nil {
			r.Outcome = history.Broken
		}
		if err != nil {
			r.Error = err.Error()
			unanswered = append(unanswered, key)
		}
		r.Slow = slow && len(replies[i].row) >= leastLargeBytes
		reads = append(reads, r)
	}
	a.log.Add(history.History{Reads: reads})
	if own {
		a.advance(next, call.End, slices.Compact(slices.Clone(keys)))
	}
	return unanswered
}
