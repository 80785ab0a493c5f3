package web_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/model/token"
)

// lookAlikes returns browsers with one address, agent and long cookie.
func lookAlikes(count int) (all []*browser) {
	for range count {
		all = append(all, newBrowser("consent"))
		all[len(all)-1].agent = all[0].agent
	}
	return all
}

// writeApart has each browser write on a shard of its own, and fails if one gets another's.
func writeApart(t *testing.T, all []*browser, lsn int) (mixed error) {
	for shard, b := range all {
		want := positions(writtenLog, shard, 1, lsn)
		if b.receive(gaining(t, b.request(), want)); b.token() != want {
			mixed = fmt.Errorf("browser %d has %.200q", shard, b.token())
		}
	}
	return mixed
}

func TestBrowsersThatLookAlikeShareNoPosition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		check(t, writeApart(t, lookAlikes(8), 1))
		crowd := lookAlikes(50)
		for shard, b := range crowd {
			b.receive(gaining(t, newBrowser("").request(), positions(writtenLog, shard, 1, 1))) // an earlier visit
		}
		time.Sleep(time.Minute)
		check(t, writeApart(t, crowd, 2))
	})
}

func TestACrowdOfFirstVisitorsSharesNoPosition(t *testing.T) {
	var mixed error
	synctest.Test(t, func(t *testing.T) { mixed = writeApart(t, lookAlikes(50), 1) })
	knownbug.Expect(t, "Y410", mixed)
}

func TestOneProcessDoesNotLockOutAFirstVisitor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, want, random := newBrowser(""), "", rand.New(rand.NewPCG(1, 0))
		request := b.request()
		var all sync.WaitGroup
		for lsn := range 200 {
			var gained string
			for range 6 {
				gained = token.Merge(gained, positions(seenLog, random.IntN(8), 1, lsn))
			}
			want = token.Merge(want, gained)
			all.Go(func() { b.receive(gaining(t, request, gained)) })
		}
		all.Wait()
		if size := len(b.request().Header.Get("Cookie")); size > nginxLineBytes/2 || b.token() != want {
			t.Errorf("it has %d bytes of cookies: %.200q", size, b.token())
		}
	})
}

func TestCookiesReachADomainsOtherHostsAndComeBackFromOtherSites(t *testing.T) {
	client, b := connect(t, freshet.Options{CookieDomain: "example.com"}, nil), newBrowser("")
	b.receive(gaining(t, b.request(), positions(writtenLog, 0, 1, 1))) // from before the option was set
	for lsn, host := range []string{"api.example.com", "example.com"} {
		want, response := positions(writtenLog, 0, 1, 2+lsn), httptest.NewRecorder()
		request := b.request()
		request.URL.Host = host
		client.CookieMiddleware(adding(t, want)).ServeHTTP(response, request)
		if b.SetCookies(request.URL, response.Result().Cookies()); b.token() != want {
			t.Errorf("after a write at %s the browser has %q", host, b.token())
		}
	}
	request := b.request()
	request.Header.Set("X-Forwarded-Proto", "https")
	for _, cookie := range gaining(t, request, positions(writtenLog, 0, 1, 4)).Result().Cookies() {
		if !cookie.Secure || cookie.SameSite != http.SameSiteNoneMode {
			t.Errorf("behind a proxy that ends TLS, it set %v", cookie)
		}
	}
}

func TestNoCacheMayKeepThePageThatReportsALoss(t *testing.T) {
	client := new(freshet.Client)
	page := client.Middleware(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if session := token.InsidesFrom(r.Context()).Session; r.URL.Path == "/told" {
			session.Forget(session.Begin(), nil)
		}
		w.Header().Set("Cache-Control", "public, max-age=60")
		w.Header().Set("Cdn-Cache-Control", "max-age=60")
	}))
	for path, want := range map[string]string{"/": "public, max-age=60|max-age=60", "/told": "no-store|"} {
		request, response := httptest.NewRequest(http.MethodGet, path, nil), httptest.NewRecorder()
		request.Header.Set(freshet.TokenHeader, positions(seenLog, 0, 1, 8))
		page.ServeHTTP(response, request)
		if got := response.Header().Get("Cache-Control") + "|" + response.Header().Get("Cdn-Cache-Control"); got != want {
			t.Errorf("%s has %q, want %q", path, got, want)
		}
	}
}

func TestACachedPageGivesNoPartThatCanBeLost(t *testing.T) {
	const written, want = "f1.0.12345600000000100001.3787152995.9da7000000000009", "f1.0.100000.3787152994.9da7800000000009"
	request, kept := httptest.NewRequest(http.MethodGet, "/", nil), httptest.NewRecorder()
	request.Header.Set(freshet.TokenHeader, written)
	new(freshet.Client).Middleware(adding(t, "")).ServeHTTP(kept, request)
	cached := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { maps.Copy(w.Header(), kept.Header()); echo(w, r) })
	other := new(freshet.Session)
	if fetchWith(t, &http.Client{Transport: &freshet.Transport{Session: other}}, serve(t, cached))("/")(); other.Token() != want {
		t.Errorf("another user's Transport has %q", other.Token())
	}
	if got := browse(t, cached, `await call("/"); console.log(await call("/"))`); got != "GET ||"+want {
		t.Errorf("another user's script sent %q", got)
	}
}

func TestAGatewayDoesNotTakeItsServicesResponseForACachedOne(t *testing.T) {
	client, own, services := new(freshet.Client), positions(seenLog, 0, 1, 8), positions(seenLog, 1, 1, 8)
	proxy := httputil.NewSingleHostReverseProxy(serve(t, client.Middleware(adding(t, services))))
	proxy.Transport = new(freshet.Transport)
	response := httptest.NewRecorder()
	client.Middleware(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		check(t, freshet.SessionFrom(r.Context()).Add(own))
		proxy.ServeHTTP(w, r)
	})).ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/", nil))
	if got := response.Header().Get(freshet.TokenHeader); got != own+","+services {
		t.Errorf("got %q", got)
	}
}

// Each first response gives the browser another name, under which it sends its next request.
func TestAFirstVisitorsManyNamesDoNotLockItOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBrowser("ana")
		first, next := b.request(), []*http.Request{}
		for lsn := range 60 {
			b.receive(gaining(t, first, positions(seenLog, 0, 6, lsn)))
			next = append(next, b.request())
		}
		var all sync.WaitGroup
		for i, request := range next {
			all.Go(func() { b.receive(gaining(t, request, positions(seenLog, 0, 6, 100+i))) })
		}
		all.Wait()
		if size := len(b.request().Header.Get("Cookie")); size > nginxLineBytes {
			t.Errorf("it has %d bytes of cookies", size)
		}
	})
}

// A sibling host reads strictly, but without the position it cannot report a loss.
func TestAWriteAtOneHostIsKnownAtAnotherWithNoOption(t *testing.T) {
	b, want := newBrowser(""), positions(writtenLog, 0, 1, 1)
	request := b.request()
	request.URL.Host = "api.example.com"
	var missed error
	if b.SetCookies(request.URL, gaining(t, request, want).Result().Cookies()); b.token() != want {
		missed = fmt.Errorf("the other host gets %q", b.token())
	}
	knownbug.Assumed(t, "N504", missed)
}

func TestAWriteAtOneDomainIsKnownAtAnother(t *testing.T) {
	jar, page := newJar(), withHeaders(http.MethodGet, ownFetch)
	visitAt(t, jar, "laden.test", "", page)
	visitAt(t, jar, "shop.test", positions(writtenLog, 0, 1, 1), page)
	var missed error
	if visitAt(t, jar, "laden.test", "", page) == "" {
		missed = errors.New("the other domain gets no token")
	}
	knownbug.Assumed(t, "N504", missed)
}

func TestALossIsReportedOnceThoughAProxyDropsThatResponse(t *testing.T) {
	b := newBrowser("")
	b.receive(gaining(t, b.request(), positions(writtenLog, 0, 1, 1)))
	new(freshet.Client).CookieMiddleware(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		session := token.InsidesFrom(r.Context()).Session
		session.Forget(session.Begin(), nil)
	})).ServeHTTP(httptest.NewRecorder(), b.request())
	var repeated error
	if next := gaining(t, b.request(), "").Header().Get(freshet.TokenHeader); next != "" {
		repeated = fmt.Errorf("the next request still has %q", next)
	}
	knownbug.Expect(t, "N505", repeated)
}
