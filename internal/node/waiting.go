package node

import (
	"crypto/tls"
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/net/netutil"
)

const (
	// quickJoin is how long requests are left waiting, since a node has usually joined by then and can answer them in full.
	quickJoin          = 500 * time.Millisecond
	waitingConnections = 64
	waitingTimeout     = 5 * time.Second
)

// waiting answers HTTP for a node that has yet to join. Anyone may ask, so it names no address and quotes no error.
type waiting struct {
	reachedEtcd atomic.Bool
}

func (w *waiting) String() string {
	if w.reachedEtcd.Load() {
		return "waiting to join the cluster"
	}
	return "waiting for etcd"
}

// ServeHTTP passes a liveness probe, since a restart would not help.
func (w *waiting) ServeHTTP(reply http.ResponseWriter, request *http.Request) {
	if request.URL.Path == "/healthz" {
		fmt.Fprintln(reply, "ok,", w)
		return
	}
	reply.Header().Set("Content-Type", "application/json")
	reply.WriteHeader(http.StatusServiceUnavailable)
	_ = json.NewEncoder(reply).Encode(map[string]string{"error": fmt.Sprintf("it is %s, and serves nothing yet; its log says why", w)}) // the caller has gone
}

// serve answers on a listener until the returned function is called, which leaves it open.
func (w *waiting) serve(listener *net.TCPListener, secure *tls.Config, logger *slog.Logger) (stop func()) {
	server := &http.Server{Handler: w, ReadTimeout: waitingTimeout, WriteTimeout: waitingTimeout, ErrorLog: slog.NewLogLogger(logger.Handler(), slog.LevelDebug)}
	server.SetKeepAlivesEnabled(false)
	lent := netutil.LimitListener(borrowed{listener}, waitingConnections)
	if secure != nil {
		lent = tls.NewListener(lent, secure)
	}
	ended := make(chan struct{})
	start := time.AfterFunc(quickJoin, func() {
		defer close(ended)
		_ = server.Serve(lent) // a fault of the listener also ends its next user
	})
	return func() {
		if start.Stop() {
			return
		}
		_ = server.Close()
		<-ended
		_ = listener.SetDeadline(time.Time{})
	}
}

// borrowed is a listener whose Close only interrupts Accept.
type borrowed struct{ *net.TCPListener }

func (b borrowed) Close() error { return b.SetDeadline(time.Now()) }
