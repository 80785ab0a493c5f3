package origin

import (
	"path/filepath"
	"testing"
	"time"
)

func TestApplicationsShareOneLimit(t *testing.T) {
	path := filepath.Join(t.TempDir(), "limit")
	var apps []budget
	for range 3 {
		budgets, err := shareBudgets(path, 2, 1000)
		if err != nil {
			t.Fatal(err)
		}
		apps = append(apps, budgets[1])
	}
	allowed, start := 0, time.Now()
	for i := range 10_000 {
		if apps[i%len(apps)].allow(start.Add(time.Duration(i) * 100 * time.Microsecond)) {
			allowed++
		}
	}
	if allowed < 970 || allowed > 1000 {
		t.Errorf("%d keys were allowed in a second, of a limit of 1,000", allowed)
	}
}
