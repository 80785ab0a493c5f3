package sandbox

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/freshet/freshet/internal/lab/sandbox/proc"
	"github.com/freshet/freshet/internal/lab/workload"
)

const (
	controlFile = "control.sock"
	// mostSocketPath is the shortest limit on a Unix socket's path among the supported systems.
	mostSocketPath = 103
	mostFaultBytes = 1 << 16
)

// makeSocketDir finds a place for the Unix sockets: the sandbox's directory, if its path is short enough.
func (s *Sandbox) makeSocketDir() error {
	if s.sockets = s.opts.Dir; len(s.path(controlFile)) <= mostSocketPath {
		return nil
	}
	dir, remove, err := proc.TempDir("/tmp", "freshet-sockets-")
	if err != nil {
		return err
	}
	s.sockets = dir
	s.background(func() {
		<-s.life.Done()
		_ = remove()
	})
	return nil
}

// serveControl takes faults from other processes of this user, as HTTP over a Unix socket.
func (s *Sandbox) serveControl() error {
	path := filepath.Join(s.sockets, controlFile)
	os.Remove(path) // a killed sandbox leaves it behind
	listener, err := net.Listen("unix", path)
	if err != nil {
		return err
	}
	server := &http.Server{Handler: http.HandlerFunc(s.serveFault), ReadHeaderTimeout: 10 * time.Second}
	s.background(func() { _ = server.Serve(listener) })
	s.background(func() {
		<-s.life.Done()
		server.Close()
	})
	s.mu.Lock()
	defer s.mu.Unlock()
	s.control = path
	return os.Chmod(path, 0o600)
}

func (s *Sandbox) serveFault(w http.ResponseWriter, request *http.Request) {
	text, err := io.ReadAll(http.MaxBytesReader(w, request.Body, mostFaultBytes))
	if err == nil {
		err = s.runText(request.Context(), string(text), request.URL.Query().Get("hot_key"))
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusUnprocessableEntity)
	}
}

func (s *Sandbox) runText(ctx context.Context, text, hotKey string) error {
	f, err := workload.ParseFault(text)
	if err != nil {
		return err
	}
	if f.OnNode() && f.Node == workload.Hottest {
		if err := s.Check(workload.Fault{Shard: f.Shard}); err != nil {
			return err
		}
		if hotKey == "" {
			hotKey = fmt.Sprintf("%s:%d", Table, f.Shard)
		}
		number, err := s.HottestNode(ctx, hotKey)
		if err != nil {
			return err
		}
		f.Node = workload.Node(number)
	}
	return s.Fault(ctx, f)
}

// SendFault has the sandbox in dir run a fault, given as YAML, and waits for its end. With
// node: hottest, hotKey is the hottest key; if empty, that is the shard's lowest id.
func SendFault(ctx context.Context, dir, fault, hotKey string) error {
	if _, err := workload.ParseFault(fault); err != nil {
		return err
	}
	info, err := ReadInfo(dir)
	if err != nil {
		return err
	}
	conn, err := new(net.Dialer).DialContext(ctx, "unix", info.Control)
	if err != nil {
		return notRunning(dir)
	}
	defer conn.Close()
	client := http.Client{Transport: &http.Transport{
		DialContext: func(context.Context, string, string) (net.Conn, error) { return conn, nil },
	}}
	target := "http://sandbox/fault?" + url.Values{"hot_key": {hotKey}}.Encode()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, target, strings.NewReader(fault))
	if err != nil {
		return err
	}
	response, err := client.Do(request)
	switch {
	case ctx.Err() != nil:
		return errors.New("interrupted; the sandbox ends the fault early")
	case err != nil:
		return fmt.Errorf("the sandbox stopped before the fault ended: %w", err)
	}
	return responseError(response)
}
