package web_test

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"net/http/cookiejar"
	"net/http/httptest"
	"net/http/httputil"
	"os/exec"
	"strings"
	"testing"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/cache"
)

// rides is a service whose /write gains the token onShard1. Its /poll reads, which empties the
// session, and /slow does that and then waits. Its /token shows what a request carried.
type rides struct {
	*freshet.Client
	polled, release chan struct{}
}

func newRides(t *testing.T) *rides {
	client := connect(t, freshet.Options{}, func(_ *cache.Read, answer *cache.Answer) {
		answer.Token = nil
	})
	return &rides{client, make(chan struct{}), make(chan struct{})}
}

func (s *rides) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	session := freshet.SessionFrom(r.Context())
	switch r.URL.Path {
	case "/write":
		_ = session.Add(onShard1)
	case "/poll":
		_, _ = session.Get(r.Context(), "t:1")
	case "/slow":
		_, _ = session.Get(r.Context(), "t:1")
		s.polled <- struct{}{}
		<-s.release
	case "/token":
		_, _ = io.WriteString(w, session.Token())
	}
}

// overlap has a poll end after a write that it overlaps. Fetch returns a path's body when it is called twice.
func (s *rides) overlap(t *testing.T, fetch func(path string) func() string) {
	fetch("/write")()
	slow := fetch("/slow")
	<-s.polled
	fetch("/write")()
	close(s.release)
	slow()
	if got := fetch("/token")(); got != onShard1 {
		t.Errorf("after the write the caller sent %q", got)
	}
	fetch("/poll")()
	if got := fetch("/token")(); got != "" {
		t.Errorf("the caller still sends %q, which the service has done with", got)
	}
}

func fetchWith(t *testing.T, caller *http.Client, base fmt.Stringer) func(string) func() string {
	return func(path string) func() string {
		body := make(chan []byte, 1)
		go func() {
			defer close(body)
			response, err := caller.Get(base.String() + path) //nolint:noctx // the test's end closes the server
			if err != nil {
				t.Error(err)
				return
			}
			defer response.Body.Close()
			text, _ := io.ReadAll(response.Body)
			body <- text
		}()
		return func() string { return string(<-body) }
	}
}

func TestAPollThatOverlapsAWriteDoesNotLoseItsToken(t *testing.T) {
	withTransport := func() *http.Client {
		return &http.Client{Transport: &freshet.Transport{Session: new(freshet.Session)}}
	}
	t.Run("with Transport", func(t *testing.T) {
		s := newRides(t)
		s.overlap(t, fetchWith(t, withTransport(), serve(t, s.Middleware(s))))
	})
	for name, transport := range map[string]http.RoundTripper{"a plain gateway": nil, "a gateway with Transport": new(freshet.Transport)} {
		t.Run("through "+name, func(t *testing.T) {
			s := newRides(t)
			proxy := httputil.NewSingleHostReverseProxy(serve(t, s.Middleware(s)))
			proxy.Transport = transport
			s.overlap(t, fetchWith(t, withTransport(), serve(t, s.Middleware(proxy))))
		})
	}
	t.Run("with cookies, at a gateway", func(t *testing.T) {
		s := newRides(t)
		jar, err := cookiejar.New(nil)
		check(t, err)
		gateway := s.CookieMiddleware(httputil.NewSingleHostReverseProxy(serve(t, s.Middleware(s))))
		s.overlap(t, fetchWith(t, &http.Client{Jar: jar}, serve(t, gateway)))
	})
	t.Run("with the example for browsers", func(t *testing.T) {
		if _, err := exec.LookPath("node"); err != nil {
			t.Skip("needs Node.js")
		}
		s := newRides(t)
		script := exec.CommandContext(t.Context(), "node", "--input-type=module", "-e", `
			import { createInterface } from "node:readline";
			import { newSession } from "../../../examples/browser/session.mjs";
			const fetch = newSession();
			for await (const url of createInterface({ input: process.stdin })) fetch(url).then((r) => r.text()).then(console.log);`)
		urls, _ := script.StdinPipe()
		out, _ := script.StdoutPipe()
		check(t, script.Start())
		defer func() { _, _ = script.Process.Kill(), script.Wait() }()
		base, bodies := serve(t, s.Middleware(s)), bufio.NewScanner(out)
		s.overlap(t, func(path string) func() string {
			fmt.Fprintln(urls, base.String()+path)
			return func() string { bodies.Scan(); return bodies.Text() }
		})
	})
}

func TestTransportKeepsWhatAServerDidNotStartFrom(t *testing.T) {
	session := resume(t, new(freshet.Client), onShard0)
	base := serve(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Header().Set(freshet.TokenHeader, onShard1) }))
	fetchWith(t, &http.Client{Transport: &freshet.Transport{Session: session}}, base)("/")()
	if session.Token() != onShard0+","+onShard1 {
		t.Errorf("got %q", session.Token())
	}
}

func TestTransportSendsNoTokenToTheHostOfARedirect(t *testing.T) {
	other := serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.WriteString(w, "token="+r.Header.Get(freshet.TokenHeader))
	}))
	caller := &http.Client{Transport: &freshet.Transport{Session: resume(t, new(freshet.Client), onShard0)}}
	if got := fetchWith(t, caller, serve(t, http.RedirectHandler(other.String(), http.StatusFound)))("/")(); got != "token=" {
		t.Error(got)
	}
}

func TestNoKeyReachesASharedCache(t *testing.T) {
	const keyed = onShard0 + ".dHJpcHM6NDI"
	for request, want := range map[string]string{
		"GET":                                   onShard0,
		"GET|Cache-Control: public, max-age=60": onShard0,
		`GET|Cache-Control: private="Set-Cookie"`:                 onShard0,
		"GET|Cache-Control: private|CDN-Cache-Control: max-age=9": onShard0,
		"POST|Cache-Control: max-age=60":                          onShard0,
		"GET|Cache-Control: max-age=60, Private":                  keyed,
		"GET|Cache-Control: no-store":                             keyed,
		"POST":                                                    keyed,
	} {
		lines, response := strings.Split(request, "|"), httptest.NewRecorder()
		new(freshet.Client).Middleware(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			for _, line := range lines[1:] {
				name, value, _ := strings.Cut(line, ": ")
				w.Header().Set(name, value)
			}
			adding(t, keyed).ServeHTTP(w, r)
		})).ServeHTTP(response, httptest.NewRequest(lines[0], "/", nil))
		if got := response.Result().Header.Get(freshet.TokenHeader); got != want {
			t.Errorf("%s: got %q", request, got)
		}
	}
}
