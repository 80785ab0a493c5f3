package cluster

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/server/v3/embed"
	"google.golang.org/grpc"
)

// settleTime is long enough for a former roster that is going to be forgotten to be so.
const settleTime = (settleAfter + 3) * renewEvery

// With slow elections etcd grants a lease of 15 s, for all of which a node that is cut off looks alive.
func TestALongLeaseLetsNoChangePastANodeThatIsCutOff(t *testing.T) {
	w := newWorld(t, func(cfg *embed.Config) { cfg.TickMs, cfg.ElectionMs = 100, 10_000 })
	r, file := w.newRoute(), storeOn("quorum", "xyz")
	a, b := w.joinWith("a", w.addr(), file), w.joinWith("b", r.addr, file)
	w.settle(a, b)
	r.leadTo("")
	must(t, a.MarkOut(t.Context(), 0, "y", true))
	time.Sleep(settleTime)
	if err := a.MarkOut(t.Context(), 0, "z", true); !errors.Is(err, ErrUnsettled) {
		t.Fatalf("got %v, while b has %q in service", err, inService(b))
	}
	r.leadTo(w.addr())
	eventually(t, "b's return lets the mark through", func() bool { return a.MarkOut(t.Context(), 0, "z", true) == nil })
}

func TestNobodySpendsUnderAReplacementUntilEveryNodesKeepersHaveIt(t *testing.T) {
	w := newWorld(t)
	file := storeOn("quorum", "xyz")
	a, b := w.joinWith("a", w.addr(), file), w.joinWith("b", w.addr(), file)
	b.Following(b.View())
	must(t, reload(a, w.config("a", w.addr(), storeOn("quorum", "xyv"))))
	time.Sleep(settleTime)
	if got := a.View().Cautions[0]; got != Withheld {
		t.Fatalf("the caution is %d while b's keepers have the old members", got)
	}
	eventually(t, "the shard may spend", func() bool {
		b.Following(b.View())
		return a.View().Cautions == nil && b.View().Cautions == nil
	})
}

func TestARemovedNodeIsAdriftBeforeTheOthersMoveOnAndTheyAllowForIt(t *testing.T) {
	w := newWorld(t)
	r, file := w.newRoute(), storeOn("quorum", "xyz")
	a, b := w.joinWith("a", w.addr(), file), w.joinWith("b", r.addr, file)
	w.settle(a, b)
	r.leadTo("")
	eventually(t, "b's liveness key lapses", func() bool { return !w.alive("b") })
	if b.View().Adrift {
		t.Error("a node that has lost only etcd is adrift")
	}
	w.silent.Store(b.self, true)
	awaitMembers(t, a, "a:active")
	if !b.View().Adrift || a.View().Adrift {
		t.Fatal("b alone must be adrift by the time that it is removed")
	}

	// All three locks of the old roster leave no majority of the first two, and do of the last.
	for _, step := range []struct {
		hosts string
		want  Caution
	}{{"xyv", 0}, {"xvw", Contested}} {
		must(t, reload(a, w.config("a", w.addr(), storeOn("quorum", step.hosts))))
		eventually(t, "a has acknowledged "+step.hosts, func() bool { return a.View().Cautions[0] != Withheld })
		if got := a.View().Cautions[0]; got != step.want {
			t.Errorf("with %s the caution is %d, want %d", step.hosts, got, step.want)
		}
	}

	w.silent.Clear()
	time.Sleep(2 * driftCheckEvery)
	if !b.View().Adrift {
		t.Error("hearing the others is no word that b is still a member")
	}
	r.leadTo(w.addr())
	eventually(t, "b is back", func() bool { return !b.View().Adrift && inService(b) == "xvw" })
}

// muted is a watch that sends nothing once the test says so.
type muted struct {
	grpc.ServerStream
	since  int64
	stalls *atomic.Int64
}

func (m muted) SendMsg(message any) error {
	if m.stalls.Load() > m.since {
		return nil
	}
	return m.ServerStream.SendMsg(message)
}

func TestANodeWhoseWatchStallsStillHearsOfChanges(t *testing.T) {
	var stalls atomic.Int64
	w := newWorld(t, func(cfg *embed.Config) {
		cfg.GRPCAdditionalServerOptions = []grpc.ServerOption{grpc.ChainStreamInterceptor(
			func(server any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
				if strings.HasSuffix(info.FullMethod, "/Watch") {
					stream = muted{stream, stalls.Load(), &stalls}
				}
				return handle(server, stream)
			})}
	})
	a := w.join("a")
	w.settle(a)
	stalls.Add(1)
	must(t, w.join("b").MarkOut(t.Context(), 0, "s0m1", true))
	eventually(t, "a hears of the mark", func() bool { return inService(a) == "s0m0" })
}

func TestRenewalsDoNotLogIn(t *testing.T) {
	var logins atomic.Int64
	w := newWorld(t, func(cfg *embed.Config) {
		cfg.BcryptCost = 4
		cfg.GRPCAdditionalServerOptions = []grpc.ServerOption{grpc.ChainUnaryInterceptor(
			func(ctx context.Context, request any, info *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
				if strings.HasSuffix(info.FullMethod, "/Authenticate") {
					logins.Add(1)
				}
				return handle(ctx, request)
			})}
	})
	_, errUser := w.client.UserAdd(t.Context(), "root", "first")
	_, errRole := w.client.UserGrantRole(t.Context(), "root", "root")
	_, errAuth := w.client.AuthEnable(t.Context())
	must(t, errors.Join(errUser, errRole, errAuth))
	file := func(password string) string {
		return store + "etcd: {endpoints: ['http://" + w.addr() + "'], user: root, password: " + password + "}"
	}
	a := w.joinWith("a", "", file("first"))
	rounds := func(count int) {
		for range count {
			last := a.agent.confirmed.Load()
			eventually(t, "a round of upkeep", func() bool { return a.agent.confirmed.Load() > last })
		}
	}
	rounds(2)
	before := logins.Load()
	if rounds(8); before == 0 || logins.Load() > before+2 {
		t.Errorf("%d logins to start, and %d in eight renewals", before, logins.Load()-before)
	}

	_, err := a.agent.client.Load().UserChangePassword(t.Context(), "root", "second")
	must(t, err)
	if err := a.Reconnect(t.Context(), w.config("a", "", file("third")).Etcd); err == nil || !strings.Contains(err.Error(), "etcd.password") {
		t.Errorf("a wrong password gave %v", err)
	}
	must(t, a.Reconnect(t.Context(), w.config("a", "", file("second")).Etcd))
	rounds(2)
	must(t, a.MarkOut(t.Context(), 0, "s0m1", true))
}
