package fill_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/postgres/fill"
)

func BenchmarkTrial(t *testing.B) {
	f := start(t, 1, `CREATE TABLE t (id bigint PRIMARY KEY, status text, body text, rev bigint);
		INSERT INTO t SELECT n, 'new', repeat('x', 400), 0 FROM generate_series(0, 19999) n`)
	m := f.Replicas()[0]
	trials := []int{0, 1, 2, 4, 7, 8}
	var fillers []*fill.Filler
	run := onLoop(t)
	for _, v := range trials {
		fillers = append(fillers, fill.New(fill.Options{Run: run, ApplicationName: fmt.Sprint("v", v)}))
		defer fillers[len(fillers)-1].Close()
	}
	cpu := func(v int) (ns float64) {
		b, _ := os.ReadFile(fmt.Sprintf("/proc/%d/schedstat", pgtest.Value[int](t, m, fmt.Sprintf("SELECT pid FROM pg_stat_activity WHERE application_name='v%d'", v))))
		_, _ = fmt.Sscan(string(b), &ns)
		return
	}
	last := map[int]float64{}
	id := 0
	for range 4 {
		for range 300 {
			for _, i := range rand.Perm(len(trials)) {
				v := trials[i]
				fill.Trial, f.filler, id = v, fillers[i], (id+4*997)%20000
				if got := f.fill(f.lease(m, fmt.Sprint("t:", id))); got.Outcome != origin.Found {
					t.Fatal(got.Error)
				}
			}
			time.Sleep(time.Millisecond)
		}
		for _, v := range trials {
			now := cpu(v)
			fmt.Printf("%d:%.0f ", v, (now-last[v])/300e3)
			last[v] = now
		}
		fmt.Println()
	}
}
