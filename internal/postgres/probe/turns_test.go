package probe

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/freshet/freshet/internal/config"
)

func TestFewSessionsAreSetUpAtOnceAndFirstKeepersGoFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var turns Turns
		here, there := config.Member{URL: "postgres://here/a"}.Address(), config.Member{URL: "postgres://there/a"}.Address()
		var begun []string
		ends := map[string]func(){}
		ask := func(ctx context.Context, name string, address config.Address, rank int) {
			go func() {
				if end, err := turns.Take(ctx, address, rank); err == nil {
					begun, ends[name] = append(begun, name), end
				}
			}()
			synctest.Wait()
		}
		impatient, giveUp := context.WithCancel(t.Context())
		for _, name := range []string{"reserve 1", "reserve 2", "reserve 3"} {
			ask(t.Context(), name, here, 2)
		}
		ask(impatient, "impatient", here, 1)
		ask(t.Context(), "second", here, 1)
		for _, name := range []string{"first 1", "first 2", "first 3"} {
			ask(t.Context(), name, here, 0)
		}
		ask(t.Context(), "elsewhere", there, 2)
		giveUp()
		synctest.Wait()
		for i := 0; i < len(begun); i++ {
			end := ends[begun[i]]
			end()
			end()
			synctest.Wait()
		}
		want := []string{"reserve 1", "reserve 2", "first 1", "first 2", "elsewhere", "first 3", "second", "reserve 3"}
		if !slices.Equal(begun, want) || len(turns.queues) != 0 {
			t.Errorf("they began as %q, and left %d queues", begun, len(turns.queues))
		}
	})
}
