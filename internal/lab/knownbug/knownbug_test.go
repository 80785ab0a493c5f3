package knownbug_test

import (
	"errors"
	"testing"

	"github.com/freshet/freshet/internal/lab/knownbug"
)

func TestProvokeStopsAtTheFirstShowingOrAfterFiveMisses(t *testing.T) {
	shown := errors.New("the bug")
	for _, c := range []struct {
		showsAt, tries int
		want           error
	}{{1, 1, shown}, {5, 5, shown}, {6, 5, nil}} {
		tries := 0
		got := knownbug.Provoke(t, func(*testing.T) error {
			if tries++; tries == c.showsAt {
				return shown
			}
			return nil
		})
		if !errors.Is(got, c.want) || tries != c.tries {
			t.Errorf("a bug that shows in try %d gave %v after %d tries", c.showsAt, got, tries)
		}
	}
}
