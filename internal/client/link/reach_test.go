package link

import (
	"context"
	"errors"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

func TestAHealedNetworkIsReachedWithinASecondAndASlowOneAtAll(t *testing.T) {
	const never = time.Hour
	for name, test := range map[string]struct {
		// An attempt that begins before the network heals never connects.
		heals, takes, want time.Duration
		fails              bool
	}{
		"healthy": {takes: time.Millisecond, want: time.Millisecond},
		"healed":  {heals: 22500 * time.Millisecond, want: 23 * time.Second},
		"slow":    {takes: 5500 * time.Millisecond, want: 5500 * time.Millisecond},
		"cut off": {heals: never, want: time.Minute, fails: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			_, err := reach(t.Context(), time.Minute, func(ctx context.Context) (net.Conn, error) {
				takes := test.takes
				if time.Since(start) < test.heals {
					takes = never
				}
				select {
				case <-time.After(takes):
					conn, _ := net.Pipe()
					return conn, nil
				case <-ctx.Done():
					return nil, ctx.Err()
				}
			})
			if took := time.Since(start); took != test.want || errors.Is(err, context.DeadlineExceeded) != test.fails {
				t.Errorf("%s: %v after %v", name, err, took)
			}
		})
	}
}
