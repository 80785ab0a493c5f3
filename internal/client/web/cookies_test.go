package web_test

import (
	"crypto/rand"
	"fmt"
	mathrand "math/rand/v2"
	"net/http"
	"net/http/cookiejar"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/model/token"
)

// Nginx's defaults for a request's line, and for all of a response's headers.
const nginxLineBytes, nginxResponseBytes = 8 << 10, 4 << 10

// The token is the only record of a write that a failover may lose, however long the user is away.
func TestACookieOutlastsAnAbsence(t *testing.T) {
	response := httptest.NewRecorder()
	new(freshet.Client).CookieMiddleware(adding(t, onShard1)).ServeHTTP(response, newBrowser("").request())
	if cookies := response.Result().Cookies(); !slices.ContainsFunc(cookies, func(c *http.Cookie) bool { return c.Value == onShard1 && c.MaxAge >= 365*24*3600 }) {
		t.Errorf("got %v", cookies)
	}
}

func TestNoCookieIsLargerThanABrowserKeeps(t *testing.T) {
	var parts []string
	for shard := range 120 {
		parts = append(parts, fmt.Sprintf("f1.%d.100001.3787152995.9da70000018915f0", shard))
	}
	client, response := new(freshet.Client), httptest.NewRecorder()
	client.CookieMiddleware(adding(t, strings.Join(parts, ","))).ServeHTTP(response, newBrowser("").request())
	next := httptest.NewRequest(http.MethodGet, "/", nil)
	for _, cookie := range response.Result().Cookies() {
		if len(cookie.String()) <= 4096 {
			next.AddCookie(cookie)
		}
	}
	client.CookieMiddleware(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if kept := strings.Count(freshet.SessionFrom(r.Context()).Token(), ".3787152995."); kept != len(parts) {
			t.Errorf("the next request has %d of %d parts", kept, len(parts))
		}
	})).ServeHTTP(httptest.NewRecorder(), next)
}

// browser keeps cookies. Its agent is a new one, so that no process has a pile for it.
type browser struct {
	*cookiejar.Jar
	agent, login string
}

func newBrowser(login string) *browser {
	jar, _ := cookiejar.New(nil) // It fails only for options.
	return &browser{jar, "Mozilla/" + rand.Text(), strings.Repeat(login, 8)}
}

func (b *browser) request() *http.Request {
	request := httptest.NewRequest(http.MethodGet, "http://example.com/", nil)
	if request.Header.Set("User-Agent", b.agent); b.login != "" {
		request.AddCookie(&http.Cookie{Name: "login", Value: b.login})
	}
	for _, cookie := range b.Cookies(request.URL) {
		request.AddCookie(cookie)
	}
	return request
}

func (b *browser) receive(response *httptest.ResponseRecorder) {
	b.SetCookies(b.request().URL, response.Result().Cookies())
}

func (b *browser) token() (joined string) {
	for _, cookie := range b.Cookies(b.request().URL) {
		if strings.HasPrefix(cookie.Name, "freshet-") {
			joined = token.Merge(joined, token.Unpack(cookie.Value, token.MaxBytes))
		}
	}
	return token.WithoutKeys(joined)
}

// gaining answers a request whose session gains a token.
func gaining(t *testing.T, request *http.Request, gained string) *httptest.ResponseRecorder {
	response := httptest.NewRecorder()
	new(freshet.Client).CookieMiddleware(adding(t, gained)).ServeHTTP(response, request)
	var header strings.Builder
	// The rest is for the application's headers.
	if _ = response.Header().Write(&header); header.Len() > nginxResponseBytes-256 {
		t.Errorf("a response has %d bytes of headers", header.Len())
	}
	return response
}

// The log fields of a read's part and of a write's.
const seenLog, writtenLog = 3787152994, 3787152995

func positions(log, firstShard, shards, lsn int) string {
	var parts []string
	for shard := range shards {
		parts = append(parts, fmt.Sprintf("f1.%d.100001.%d.9da7%012x", firstShard+shard, log, lsn))
	}
	return strings.Join(parts, ",")
}

func TestOverlappingResponsesLeaveEveryPositionInCookiesThatAProxyTakes(t *testing.T) {
	for name, test := range map[string]struct {
		login  string
		gained func(i int) string
	}{
		"writes to ten shards": {"", func(i int) string { return positions(writtenLog, 0, 10, i) }},
		"reads of one shard":   {"", func(i int) string { return positions(seenLog, 0, 1, i) }},
		"reads of 64 shards":   {"ana", func(i int) string { return positions(seenLog, i%64, 1, i) }},
		"open parts":           {"", func(i int) string { return fmt.Sprintf("f1.0.100000.3787152994.9da7%012x", i) }},
	} {
		synctest.Test(t, func(t *testing.T) {
			b, want, random := newBrowser(test.login), positions(writtenLog, 64, 1, 1), mathrand.New(mathrand.NewPCG(1, 0))
			// All are sent before the first response comes, and they overtake each other on the way back.
			request := b.request()
			b.receive(gaining(t, request, want))
			var all sync.WaitGroup
			for _, i := range random.Perm(500) {
				want = token.WithoutKeys(token.Merge(want, test.gained(i)))
				handling, returning := random.Int64N(int64(time.Second)), random.Int64N(int64(200*time.Millisecond))
				all.Go(func() {
					time.Sleep(time.Duration(handling))
					response := gaining(t, request, test.gained(i))
					time.Sleep(time.Duration(returning))
					b.receive(response)
				})
			}
			all.Wait()
			// A browser evicts cookies, the site's own too, once it has 180.
			if next := b.request(); len(next.Cookies()) > 40 || len(next.Header.Get("Cookie")) > nginxLineBytes {
				t.Errorf("%s: the browser has %d cookies, of %d bytes", name, len(next.Cookies()), len(next.Header.Get("Cookie")))
			}
			if got := b.token(); got != want {
				t.Errorf("%s: the browser has %.200q, want %.200q", name, got, want)
			}
		})
	}
}

func TestNoBrowserGetsAnothersShardOrWaitsForItself(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		agent, began := rand.Text(), time.Now()
		for shard, login := range []string{"", "", "y", "y", "ana", "bo"} {
			b := newBrowser(login)
			b.agent = agent
			for lsn := range 3 {
				want := positions(writtenLog, shard, 1, lsn)
				if b.receive(gaining(t, b.request(), want)); b.token() != want || time.Since(began) > 0 {
					t.Errorf("browser %d has %q after %v", shard, b.token(), time.Since(began))
				}
			}
		}
	})
}

// overlapAtProcesses has each response come from a process that knows nothing of the others.
func overlapAtProcesses(t *testing.T, processes, shards int) *browser {
	b := newBrowser("ana")
	for lsn := range processes {
		b.receive(gaining(t, newBrowser(b.login).request(), positions(writtenLog, 0, shards, lsn)))
	}
	return b
}

func TestAHundredCookiesGoInResponsesThatAProxyTakes(t *testing.T) {
	b := overlapAtProcesses(t, 100, 1)
	for range 10 {
		b.receive(gaining(t, b.request(), ""))
	}
	if cookies := b.Cookies(b.request().URL); strings.Count(fmt.Sprint(cookies), "freshet-") != 1 || b.token() != positions(writtenLog, 0, 1, 99) {
		t.Errorf("the browser has %v", cookies)
	}
}

func TestOverlappingResponsesOfManyProcessesLeaveCookiesThatAProxyTakes(t *testing.T) {
	var broken error
	if size := len(overlapAtProcesses(t, 24, 10).request().Header.Get("Cookie")); size > nginxLineBytes {
		broken = fmt.Errorf("the next request has %d bytes of cookies", size)
	}
	knownbug.Expect(t, "TI2", broken)
}

func TestATokenOf64ShardsPassesAProxy(t *testing.T) {
	b := newBrowser("ana")
	for lsn := range 2 {
		// A writer's parts also name their databases.
		want := strings.ReplaceAll(positions(writtenLog, 0, 64, lsn), ".100001.", ".12345600000000100001.")
		if b.receive(gaining(t, b.request(), want)); b.token() != want {
			t.Errorf("the browser has %.200q", b.token())
		}
	}
}

// A process that has known a note for long takes the replicas to have caught up with its session.
func TestASlowResponseLeavesNoNoteThatItsProcessKnewBefore(t *testing.T) {
	b, response := newBrowser("ana"), httptest.NewRecorder()
	var known []byte
	new(freshet.Client).CookieMiddleware(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		session := token.InsidesFrom(r.Context()).Session
		session.NoteNow(0x9000, token.FromCache)
		_, known = session.Notes(0x9000, 0)
	})).ServeHTTP(response, b.request())
	b.receive(response)
	var next token.Session
	check(t, next.Add(b.token()))
	if _, mark := next.Notes(0x9000, 0); len(mark) == 0 || slices.Equal(mark, known) {
		t.Errorf("the browser has the notes %s", mark)
	}
}

func TestSeveralProcessesDoNotEachRepeatWhatABrowserHolds(t *testing.T) {
	for _, shardsEach := range []int{1, 4, 8} {
		synctest.Test(t, func(t *testing.T) {
			b, want, random := newBrowser("ana"), positions(seenLog, 0, 64, 0), mathrand.New(mathrand.NewPCG(1, 0))
			b.receive(gaining(t, b.request(), want))
			for round := 1; round < 50; round++ {
				request := b.request()
				if size := len(request.Header.Get("Cookie")); size > nginxLineBytes || b.token() != want {
					t.Fatalf("with %d shards a response, round %d has %d bytes of cookies: %.200s", shardsEach, round, size, b.token())
				}
				for process := range 6 {
					gained := positions(seenLog, random.IntN(65-shardsEach), shardsEach, 6*round+process)
					request.Header.Set("User-Agent", fmt.Sprint(b.agent, process)) // so that each has its own pile
					b.receive(gaining(t, request, gained))
					want = token.Merge(want, gained)
				}
			}
		})
	}
}

func TestACallerThatMayKeepNoCookiesGetsALongTokenInItsHeader(t *testing.T) {
	want, response := positions(writtenLog, 0, 30, 1), httptest.NewRecorder()
	new(freshet.Client).CookieMiddleware(adding(t, want)).ServeHTTP(response, httptest.NewRequest(http.MethodPost, "/", nil))
	if got := response.Header().Get(freshet.TokenHeader); got != want {
		t.Errorf("got %.100q", got)
	}
}

func TestTheTokenOfQueriesOf64ShardsPassesAProxy(t *testing.T) {
	var session token.Session
	check(t, session.Add(strings.ReplaceAll(positions(seenLog, 0, 64, 1), ".100001.", ".12345600000000100001.")+","+token.AfterDirectRead("", time.Now())))
	session.NoteNow(0x9da7, token.FromPrimary)
	b := newBrowser("ana")
	b.receive(gaining(t, b.request(), session.Text()))
	b.receive(gaining(t, b.request(), ""))
	ofNoShard := func(part *token.Part) bool { return part.IsNote() || part.OfDirectRead() }
	if got := token.Without(b.token(), ofNoShard); got != token.Without(session.Text(), ofNoShard) {
		t.Errorf("the browser has %.200q", got)
	}
}
