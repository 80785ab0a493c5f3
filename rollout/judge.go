package rollout

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/freshet/freshet/internal/client/compare"
)

const (
	// rounds is how often the query is run, at least, before a difference is wrong. A field that
	// takes two values at random stays apart that long less than once in 10^19 times.
	rounds = 32
	// looks is how often a round reads Freshet. That is cheap, and a stalled replica may rest on a rare value.
	looks = 8
	// firstPause is the first round's length, which doubles until it is a round's part of the patience.
	firstPause = 100 * time.Millisecond

	maxFields, maxValueLength = 8, 200
)

// sources are the two ways to read a key.
type sources struct {
	key            string
	query, freshet func(context.Context) (compare.Fields, error)
}

// verdict is one of the counts of Stats.
type verdict uint8

const (
	undecided verdict = iota
	equal
	late
	ahead
	wrong
	refused
)

type outcome struct {
	verdict  verdict
	mismatch Mismatch
	err      error
}

// judge makes one comparison. Queried is as for start.
func (s *shadow) judge(ctx context.Context, from sources, queried compare.Fields) outcome {
	began := time.Now()
	cached, err := from.freshet(ctx)
	switch {
	case ctx.Err() != nil:
		return outcome{}
	case err != nil && isMistake(err):
		return outcome{verdict: wrong, mismatch: Mismatch{Key: from.key, Problem: err.Error()}}
	case err != nil:
		return outcome{verdict: refused, err: err}
	case queried == nil:
		queried, err = from.query(ctx)
	}
	switch {
	case err != nil:
		return outcome{err: err}
	case compare.Equal(queried, cached):
		return outcome{verdict: equal}
	case !s.claim(from.key):
		return outcome{}
	}
	defer s.release(from.key)
	return s.follow(ctx, from, began, queried, cached)
}

// follow reads both sides again and again, until timing explains their first answers or no longer can.
func (s *shadow) follow(ctx context.Context, from sources, began time.Time, firstQueried, firstCached compare.Fields) outcome {
	dispute := compare.NewDispute(firstQueried, firstCached)
	for round, pause := 1, firstPause; ; round, pause = round+1, min(2*pause, s.patience/rounds) {
		for range looks {
			select {
			case <-ctx.Done():
				return outcome{}
			// Even pauses could keep in step with a writer, and always find the same value.
			case <-time.After((pause/2 + rand.N(pause)) / looks):
			}
			inTime := time.Since(began) <= bound
			cached, err := from.freshet(ctx)
			if err != nil {
				return outcome{err: err}
			}
			if inTime && compare.Equal(firstQueried, cached) {
				return outcome{verdict: late}
			}
			dispute.AddCached(cached)
		}
		elapsed := time.Since(began)
		queried, err := from.query(ctx)
		if err != nil {
			return outcome{err: err}
		}
		dispute.AddQueried(queried)
		switch apart := dispute.Open(); {
		case compare.Equal(queried, firstCached):
			return outcome{verdict: ahead}
		case len(apart) == 0:
			return outcome{}
		case round >= rounds && elapsed >= s.patience:
			return outcome{verdict: wrong, mismatch: describe(from.key, apart, firstQueried, firstCached)}
		}
	}
}

func describe(key string, apart []compare.Path, queried, cached compare.Fields) Mismatch {
	if apart[0] == "" {
		apart = apart[:1] // Of course a missing row's fields are missing too.
	}
	short := func(v compare.Value) string { return fmt.Sprintf("%.*s", maxValueLength, v) }
	m := Mismatch{Key: key}
	for _, path := range apart[:min(len(apart), maxFields)] {
		m.Fields = append(m.Fields, Difference{strings.TrimPrefix(string(path), "."), short(queried[path]), short(cached[path])})
	}
	return m
}
