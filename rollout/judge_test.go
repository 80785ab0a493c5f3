package rollout

import (
	"context"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/freshet/freshet/internal/client/compare"
)

var trials = flag.Int("trials", 20, "comparisons for each history and delay")

// history gives a field's value after each of 500 writes a second.
type history func(write int64) int64

func noise(write int64) int64 { return rand.New(rand.NewPCG(uint64(write), 1)).Int64N(1 << 30) }

var histories = map[string]history{
	"resting":  func(int64) int64 { return 7 },
	"slow":     func(w int64) int64 { return w / 1500 },
	"counter":  func(w int64) int64 { return w },
	"flipping": func(w int64) int64 { return w % 2 },
	"cycle":    func(w int64) int64 { return w % 500 },
	"random":   noise,
	"wave":     func(w int64) int64 { return int64(1e6 * (1 + math.Sin(float64(w)/5000))) },
	"blip":     func(w int64) int64 { return min(1, noise(w)%50) },
}

type row struct{ ID, Value int64 }

// behind returns a source that shows a history late, and through a function.
func (h history) behind(delay time.Duration, show func(int64) *row) func(context.Context) (compare.Fields, error) {
	return func(context.Context) (compare.Fields, error) {
		time.Sleep(rand.N(2 * time.Millisecond))
		return compare.FieldsOf(show(h(time.Now().Add(-delay).UnixMilli() / 2))), nil
	}
}

func rightly(value int64) *row { return &row{1, value} }

func verdicts(t *testing.T, from sources) (counts [refused + 1]int) {
	synctest.Test(t, func(t *testing.T) {
		s := newShadow(10*time.Second, nil)
		for range *trials {
			time.Sleep(rand.N(time.Second))
			counts[s.judge(t.Context(), from, nil).verdict]++
		}
	})
	return counts
}

var delays = []struct{ query, freshet time.Duration }{{0, 0}, {0, 1900 * time.Millisecond}, {300 * time.Millisecond, 0}, {10 * time.Second, 0}}

func TestTimingAloneIsNeverWrong(t *testing.T) {
	for name, h := range histories {
		for _, delay := range delays {
			counts := verdicts(t, sources{"k", h.behind(delay.query, rightly), h.behind(delay.freshet, rightly)})
			if counts[wrong] > 0 {
				t.Errorf("%s, %v: %d wrong", name, delay, counts[wrong])
			}
		}
	}
}

func TestAMistakeIsWrongHoweverBusyTheRow(t *testing.T) {
	for mistake, show := range map[string]func(int64) *row{
		"another row":  func(v int64) *row { return &row{2, v} },
		"no row":       func(int64) *row { return nil },
		"a dead copy":  func(int64) *row { return &row{1, -1} },
		"a busy field": func(v int64) *row { return &row{1, -1 - v} },
	} {
		for name, h := range histories {
			for _, delay := range delays {
				counts := verdicts(t, sources{"k", h.behind(delay.query, rightly), h.behind(delay.freshet, show)})
				if counts[wrong] != *trials {
					t.Errorf("%s, %s, %v: only %d wrong", mistake, name, delay, counts[wrong])
				}
			}
		}
	}
}

func TestADifferenceIsPutDownToTheSideThatWasBehind(t *testing.T) {
	for _, c := range []struct {
		query, freshet time.Duration
		want           verdict
	}{{0, 0, equal}, {0, 500 * time.Millisecond, late}, {0, 3 * time.Second, undecided}, {9 * time.Second, 0, ahead}, {0, time.Hour, wrong}} {
		synctest.Test(t, func(t *testing.T) {
			written := time.Now().UnixMilli() / 2
			h := history(func(w int64) int64 { return w / written })
			got := newShadow(10*time.Second, nil).judge(t.Context(), sources{"k", h.behind(c.query, rightly), h.behind(c.freshet, rightly)}, nil)
			if got.verdict != c.want {
				t.Errorf("%+v: got %+v", c, got)
			}
		})
	}
}

func TestBackgroundWorkIsBoundedThoughEveryReadDiffers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, queries := newShadow(10*time.Second, nil), new(atomic.Int64)
		query := func(context.Context) (compare.Fields, error) {
			queries.Add(1)
			return compare.Fields{}, nil
		}
		for i := range 1000 {
			s.start(t.Context(), sources{fmt.Sprint("trips:", i), query, histories["resting"].behind(0, rightly)}, compare.Fields{})
		}
		s.workers.Wait()
		got := s.snapshot()
		if got.Skipped != 1000-maxComparisons || got.Wrong != maxFollowed || len(got.Examples) != 1 || queries.Load() > 2*rounds*maxFollowed {
			t.Errorf("%v, with examples %v after %d queries", got, got.Examples, queries.Load())
		}
	})
}

func TestAQueryThatPanicsOrHangsInTheBackgroundIsUndecided(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, cache := newShadow(bound, nil), histories["resting"].behind(0, rightly)
		s.start(t.Context(), sources{"a", func(context.Context) (compare.Fields, error) { panic("closed") }, cache}, nil)
		s.start(t.Context(), sources{"b", func(ctx context.Context) (compare.Fields, error) { <-ctx.Done(); return nil, ctx.Err() }, cache}, nil)
		time.Sleep(time.Second)
		before := time.Now()
		s.close()
		if got := s.snapshot(); got.Undecided != 2 || got.LastError != `compare "a": panic: closed` || time.Since(before) > 0 {
			t.Errorf("%v, with %q after %s", got, got.LastError, time.Since(before))
		}
	})
}

func TestFallbacksAreLimitedInRateAndInNumber(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := allowance{limit: 2}
		expect := func(want ...bool) {
			t.Helper()
			for i := range want {
				if a.take() != want[i] {
					t.Fatalf("take %d is not %t", i, want[i])
				}
			}
		}
		expect(true, true, false)
		a.release()
		expect(false)
		time.Sleep(time.Second)
		expect(true, false)
	})
}
