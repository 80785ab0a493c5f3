package stream

import (
	"testing"
	"time"

	"github.com/freshet/freshet/internal/postgres/settings"
)

func TestASlotsSessionIsNeverIdleForLongEnoughToBeEnded(t *testing.T) {
	idle, err := time.ParseDuration(settings.With(nil)["idle_session_timeout"])
	if err != nil {
		t.Fatal(err)
	}
	for spent := time.Second; spent < time.Hour; spent *= 2 {
		if pause := advancePause(spent); pause > idle/2 {
			t.Errorf("after %v the pause is %v, and the member ends a session that is idle for %v", spent, pause, idle)
		}
	}
}
