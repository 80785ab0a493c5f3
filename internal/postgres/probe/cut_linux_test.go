package probe

import (
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/postgres"
)

// PostgreSQL times an idle session by its wall clock, which may be set back. TCP's timers do not depend on that.
func TestTCPAloneFreesTheLocksOfANodeThatIsCutOff(t *testing.T) {
	t.Parallel()
	shard := shardtest.Start(t, pgtest.Options{})
	shard.SetUp("CREATE TABLE trips (id int PRIMARY KEY)")
	lock, holder := origin.Locks{true}, openAsNode(t, shard, shard.Primary())
	for held := false; !held; { // on a slow machine the session can end before its timeout is lifted
		held = holder.take(lock).Locked == lock
		_, err := postgres.Query(t.Context(), holder.session.conn, "SET idle_session_timeout = 0")
		held = held && err == nil
	}

	// From here on this end neither hears nor sends a packet.
	conn := holder.session.conn.Conn().(*net.TCPConn)
	shardtest.Must(t, conn.SetKeepAlive(false))
	raw, err := conn.SyscallConn()
	shardtest.Must(t, err)
	dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	shardtest.Must(t, raw.Control(func(fd uintptr) {
		err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll)
	}))
	if err != nil {
		t.Skip("this machine cannot filter a socket:", err)
	}

	successor := open(t, shard, shard.Primary())
	// Left to itself, the kernel would wait for two hours.
	for giveUp := time.Now().Add(2 * time.Minute); successor.take(lock).Locked != lock; time.Sleep(100 * time.Millisecond) {
		if time.Now().After(giveUp) {
			t.Fatal("the lock is still held")
		}
	}
}
