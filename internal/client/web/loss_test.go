package web_test

import (
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/http/cookiejar"
	"net/http/httptest"
	"net/http/httputil"
	"strings"
	"testing"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/model/token"
)

func TestALossIsReportedOnceOverHTTP(t *testing.T) {
	const written = "f1.1.100001.3787152995.9da7000000000001"
	client := connect(t, freshet.Options{}, func(read *cache.Read, answer *cache.Answer) {
		if held := string(read.Token); string(read.Key) == "t:lost" && strings.Contains(held, written) {
			answer.Status, answer.Token = cache.Lost, []byte(strings.Trim(strings.ReplaceAll(held, written, ""), ","))
		}
	})
	polled, release := make(chan struct{}), make(chan struct{})
	service := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch session := freshet.SessionFrom(r.Context()); r.URL.Path {
		case "/write":
			_ = session.Add(written)
		case "/poll":
			polled <- struct{}{}
			<-release
		case "/read":
			_, err := session.Get(r.Context(), "t:lost")
			_, _ = fmt.Fprint(w, errors.Is(err, freshet.ErrWriteLost))
		}
	})
	proxy := httputil.NewSingleHostReverseProxy(serve(t, client.Middleware(service)))
	gateway := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = freshet.SessionFrom(r.Context()).Get(r.Context(), "t:1")
		proxy.ServeHTTP(w, r)
	})
	jar, err := cookiejar.New(nil)
	check(t, err)
	withTransport := func() *http.Client {
		return &http.Client{Transport: &freshet.Transport{Session: new(freshet.Session)}}
	}
	for name, fetch := range map[string]func(string) func() string{
		"with Transport":               fetchWith(t, withTransport(), serve(t, client.Middleware(service))),
		"with cookies":                 fetchWith(t, &http.Client{Jar: jar}, serve(t, client.CookieMiddleware(service))),
		"through a gateway that reads": fetchWith(t, withTransport(), serve(t, client.Middleware(gateway))),
	} {
		fetch("/write")()
		var told []string
		for range 3 {
			poll := fetch("/poll")
			<-polled
			told = append(told, fetch("/read")())
			release <- struct{}{}
			poll()
		}
		if fmt.Sprint(told) != "[true false false]" {
			t.Errorf("%s, three reads were told of the loss: %v", name, told)
		}
	}
}

func TestACachedPageDoesNotPassOnThatALossWasReported(t *testing.T) {
	const lost = "f1.1.100001.3787152994.9da7000000000001"
	var told token.Session
	check(t, told.Add(lost))
	told.Forget(told.Begin(), nil)
	for control, keepsReport := range map[string]bool{"": true, "no-cache": true, "public, max-age=60": false} {
		request, kept := httptest.NewRequest(http.MethodGet, "/", nil), httptest.NewRecorder()
		request.Header.Set(freshet.TokenHeader, told.Carry().Text)
		kept.Header().Set("Cache-Control", control)
		new(freshet.Client).Middleware(adding(t, "")).ServeHTTP(kept, request)
		if got := kept.Header().Get(freshet.TokenHeader); (got != "") != keepsReport {
			t.Errorf("with Cache-Control %q, the response has %q", control, got)
		}
		cached := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { maps.Copy(w.Header(), kept.Header()); echo(w, r) })
		other := resume(t, new(freshet.Client), lost)
		fetchWith(t, &http.Client{Transport: &freshet.Transport{Session: other}}, serve(t, cached))("/")()
		if got := token.InsidesFrom(freshet.WithSession(t.Context(), other)).Session.Carry().Text; got != lost {
			t.Errorf("another user's Transport has %q", got)
		}
		if got := browse(t, cached, `await call("/"); console.log(await call("/"))`); got != "GET ||" {
			t.Errorf("another user's script sent %q", got)
		}
	}
}
