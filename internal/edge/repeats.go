package edge

import (
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/read"
)

// Stock cluster clients take TRYAGAIN for a slot in motion, and repeat the command up to 16 times. If each repeat waited as long
// as the first, the caller would block for 16 s, and a shortage would multiply the waiting reads. So a connection remembers the reads that
// waited in vain. A repeat can always be a hit. Otherwise it gets a brief try now and then, and else the same refusal at once.
const (
	// repeatsLast outlasts ioredis's repeats, which are 100 ms apart.
	repeatsLast             = 2500 * time.Millisecond
	briefWait, briefWaitGap = 50 * time.Millisecond, 250 * time.Millisecond
	maxRemembered           = 1024
)

// fingerprint stands for a read's key, token and mode. Two that collide only share a short wait.
type fingerprint uint64

func fingerprintOf(key, token []byte, mode cache.Mode) fingerprint {
	return fingerprint(xxhash.Sum64(key) + 31*xxhash.Sum64(token) + uint64(mode))
}

// attempt is a RESP read that waits. It is zero for any other.
type attempt struct {
	read  fingerprint
	began clock.Instant
}

// refusedReads has a RESP connection's reads that have lately waited in vain. It is nil until there is one.
type refusedReads map[fingerprint]*refusedRead

type refusedRead struct {
	forgetAt, tryAt clock.Instant
	cause           read.Cause
	reason          string
}

// limit returns how long an attempt may wait, and its refusal if it should not wait at all.
func (rs refusedReads) limit(a attempt) (wait time.Duration, refusal *cache.Answer) {
	switch r := rs[a.read]; {
	case r == nil || a.began >= r.forgetAt:
		return redisWait, nil
	case a.began >= r.tryAt:
		r.tryAt = a.began.Add(briefWaitGap)
		return briefWait, nil
	default:
		return briefWait, &cache.Answer{Status: cache.Refused, Cause: r.cause, Reason: r.reason}
	}
}

// note takes the end of an attempt.
func (rs *refusedReads) note(now clock.Instant, a attempt, answer *cache.Answer) {
	if answer.Status != cache.Refused {
		delete(*rs, a.read)
		return
	}
	if a.began == 0 || now.Sub(a.began) < redisWait/2 {
		return
	}
	if *rs == nil {
		*rs = refusedReads{}
	}
	if len(*rs) >= maxRemembered {
		clear(*rs) // Each of them then waits in full once more.
	}
	(*rs)[a.read] = &refusedRead{forgetAt: now.Add(repeatsLast), tryAt: now, cause: answer.Cause, reason: answer.Reason}
}

// limitForwards returns how long other nodes may hold some keys of a command, which fails if any of them does.
func (s *connection) limitForwards(remote forwarding) time.Duration {
	shortest := redisWait
	for i, w := range remote.waiters {
		w.attempt = attempt{fingerprintOf([]byte(remote.keys[i]), []byte(remote.token), remote.mode), s.now}
		wait, _ := s.refused.limit(w.attempt)
		shortest = min(shortest, wait)
	}
	return shortest
}
