package web_test

import (
	"fmt"
	"net/http"
	"net/http/cookiejar"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/model/token"
)

// ticketOf is that of a write to one of many keys. Its id does not rise with its mark.
func ticketOf(i int) string {
	return fmt.Sprintf("f2.p.1.b3c1.1d4c0.1.1.2f3a9c01.%x.%x.%s%04d", 0x1000+8*i, 0x300+i^1, strings.Repeat("a", 60), i)
}

func ticketWriter(t *testing.T) http.Handler {
	routes := http.NewServeMux()
	routes.HandleFunc("/session", func(w http.ResponseWriter, r *http.Request) {
		_, _ = fmt.Fprint(w, freshet.SessionFrom(r.Context()).Token())
	})
	routes.HandleFunc("/{n}", func(w http.ResponseWriter, r *http.Request) {
		var i int
		_, _ = fmt.Sscan(r.PathValue("n"), &i)
		w.Header().Set("Cache-Control", "private")
		adding(t, ticketOf(i)).ServeHTTP(w, r)
	})
	return routes
}

func expectTickets(t *testing.T, text string, count int) {
	t.Helper()
	held, err := token.Parse(nil, []byte(text))
	check(t, err)
	for i := range count {
		want, err := token.Parse(nil, []byte(ticketOf(i)))
		check(t, err)
		if !slices.ContainsFunc(held, func(part token.Part) bool { return part.Covers(&want[0]) }) {
			t.Fatalf("of %d tickets, %q lacks number %d", count, text, i)
		}
	}
}

func TestTheExampleKeepsTheTicketsOfManyOverlappingWrites(t *testing.T) {
	for _, count := range []int{3, 30, 100} {
		got := browse(t, new(freshet.Client).Middleware(ticketWriter(t)), fmt.Sprintf(
			`await Promise.all(Array.from({ length: %d }, (_, i) => call("/" + i))); console.log(await call("/session"))`, count))
		expectTickets(t, got, count)
	}
}

func TestCookiesKeepTheTicketsOfManyWrites(t *testing.T) {
	const count = 100
	jar, err := cookiejar.New(nil)
	check(t, err)
	service, browser := serve(t, new(freshet.Client).CookieMiddleware(ticketWriter(t))), &http.Client{Jar: jar}
	get := func(path string) http.Header {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, service.String()+path, nil)
		check(t, err)
		request.Header.Set(freshet.TokenHeader, "")
		response, err := browser.Do(request)
		check(t, err)
		check(t, response.Body.Close())
		return response.Header
	}
	for i := range count {
		get(fmt.Sprint("/", i))
	}
	expectTickets(t, get("/session").Get(freshet.TokenHeader), count)
	if bytes := len(fmt.Sprint(jar.Cookies(service))); bytes > 3000 {
		t.Errorf("the cookies take %d bytes", bytes)
	}
}

func TestBurstsOfWritesAtManyProcessesLeaveCookiesThatAProxyTakes(t *testing.T) {
	const bursts, processes = 3, 10
	var broken error
	synctest.Test(t, func(t *testing.T) {
		b := newBrowser("ana")
		for burst := range bursts {
			var responses []*httptest.ResponseRecorder
			for process := range processes {
				request, i := b.request(), burst*processes+process
				request.Header.Set("User-Agent", newBrowser("").agent) // so that it shares no pile with the others
				key, _ := token.EncodeKey(nil, fmt.Append(nil, "trips:", i))
				ticket := fmt.Sprintf("f2.p.1.b3c1.1d4c0.1.1.2f3a9c01.%x.%x.%s", 0x1a2b000+200*i, 0x300+i, key)
				responses = append(responses, gaining(t, request, ticket))
			}
			for _, response := range responses {
				b.receive(response)
			}
		}
		if size := len(b.request().Header.Get("Cookie")); size > nginxLineBytes {
			broken = fmt.Errorf("the next request has %d bytes of cookies", size)
		}
	})
	knownbug.Expect(t, "T805", broken)
}

// Another user's write may be lost, and is no reason for an alarm.
func TestTheExampleOpensTheTicketsOfACachedResponse(t *testing.T) {
	const tickets = "f2.p.1f.b3c1.1d4c0.a.2.2f3a9c01.1a2b3c8.2f4.a0c0,f2.c.1.0.0.1.1.0.8.3.90,f2.m.2.b3c1.1d4c0.1.1.5.1a2b3c8.2f4.2e0.a0c0"
	routes := http.NewServeMux()
	routes.HandleFunc("/echo", echo)
	routes.HandleFunc("/cached", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set(freshet.TokenHeader, tickets)
		w.Header().Set("Freshet-Token-Replaces", "123")
	})
	if got, want := browse(t, routes, `await call("/cached"); console.log(await call("/echo"))`), "GET ||"+token.Opened(tickets); got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}
