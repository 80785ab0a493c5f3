package fill_test

import (
	"net"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/origin"
)

func TestATableWhoseFillsKeepFailingIsTriedRarelyAndAlone(t *testing.T) {
	t.Parallel()
	f := start(t, 0, plainSQL+"; CREATE TABLE u (id bigint PRIMARY KEY)")
	troubled := f.lease(f.Primary(), "t:1")
	f.spec.Tables[0].Relation = "u"
	f.replan()
	f.exec("REVOKE ALL ON t FROM freshet")
	var tried int
	for range 500 {
		if got := f.fill(troubled); !strings.Contains(got.Error, "permission denied") {
			t.Fatalf("got %+v", got)
		} else if got.Obstacle != origin.TableFails {
			tried++
		}
	}
	if tried > 20 {
		t.Errorf("%d of 500 fills reached the member", tried)
	}
	f.expectAbsent(f.lease(f.Primary(), "t:1"))
	f.exec("GRANT SELECT ON t TO freshet")
	shardtest.Await(t, "the table to be filled again", func() bool { return f.fill(troubled).Outcome == origin.Found })
	f.expectRow(troubled, firstRow)
}

func TestAMemberThatTakesNoConnectionIsDialedRarely(t *testing.T) {
	t.Parallel()
	f := start(t, 0, plainSQL)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	shardtest.Must(t, err)
	defer listener.Close()
	var dials atomic.Int32
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			dials.Add(1)
			conn.Close()
		}
	}()
	lease := f.lease(f.Primary(), "t:1")
	lease.Member = pgshard.TierURLAt(listener.Addr().String())
	for range 500 {
		if got := f.fill(lease); got.Obstacle != origin.MemberFails {
			t.Fatalf("got %+v", got)
		}
	}
	if dials.Load() > 20 {
		t.Errorf("500 fills dialed %d times", dials.Load())
	}
}
