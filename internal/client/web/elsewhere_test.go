package web_test

import (
	"net/http"
	"net/http/cookiejar"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/publicsuffix"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/model/token"
)

// visitAt answers a browser's request to a host, and returns the token that the handler got.
func visitAt(t *testing.T, jar http.CookieJar, host, gained string, edit func(*http.Request)) (got string) {
	request, response := httptest.NewRequest(http.MethodGet, "http://"+host+"/", nil), httptest.NewRecorder()
	for _, cookie := range jar.Cookies(request.URL) {
		request.AddCookie(cookie)
	}
	edit(request)
	new(freshet.Client).CookieMiddleware(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		got = freshet.SessionFrom(r.Context()).Token()
		check(t, freshet.SessionFrom(r.Context()).Add(gained))
	})).ServeHTTP(response, request)
	jar.SetCookies(request.URL, response.Result().Cookies())
	return got
}

func newJar() http.CookieJar {
	jar, _ := cookiejar.New(&cookiejar.Options{PublicSuffixList: publicsuffix.List}) // It never fails.
	return jar
}

func asksForStrictReads(text string) bool {
	parts, _ := token.Parse(nil, []byte(text)) // A session's own token is well formed.
	return slices.ContainsFunc(parts, func(part token.Part) bool { return part.OfDirectRead() })
}

func TestADomainsOtherHostsReadStrictlyAfterAWriteAndGetNoPosition(t *testing.T) {
	for name, proxy := range map[string]func(*http.Request){
		"no proxy":           func(*http.Request) {},
		"a forwarded host":   func(r *http.Request) { r.Header.Set("X-Forwarded-Host", r.Host); r.Host = "app.default.svc" },
		"an address in Host": func(r *http.Request) { r.Header.Set("Referer", "http://www.shop.co.uk/"); r.Host = "127.0.0.1:8080" },
	} {
		synctest.Test(t, func(t *testing.T) {
			jar := newJar()
			visitAt(t, jar, "other.co.uk", "", proxy) // A page's first request is strict wherever it goes.
			for lsn := range 2 {
				visitAt(t, jar, "api.eu.shop.co.uk", positions(writtenLog, 0, 1, 8*lsn), proxy)
				for host, want := range map[string]bool{"www.shop.co.uk": true, "shop.co.uk": true, "other.co.uk": false} {
					if got := visitAt(t, jar, host, "", proxy); asksForStrictReads(got) != want || strings.Contains(got, "f1.0.") {
						t.Errorf("with %s, %s got %q", name, host, got)
					}
				}
				if got := visitAt(t, jar, "api.eu.shop.co.uk", "", proxy); lsn > 0 && asksForStrictReads(got) {
					t.Errorf("with %s, the writer's own host got %q", name, got)
				}
				time.Sleep(time.Minute)
				visitAt(t, jar, "api.eu.shop.co.uk", "", proxy)
				if got := visitAt(t, jar, "www.shop.co.uk", "", proxy); got != "" {
					t.Errorf("with %s, a minute later it got %q", name, got)
				}
			}
		})
	}
}

// Under rollout, the first read there must also avoid a replica that lags by far more than the staleness bound.
func TestAnotherHostHearsOfAWriteOnceHoweverLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		jar, direct := newJar(), func(*http.Request) {}
		for lsn := range 2 {
			visitAt(t, jar, "api.shop.test", positions(writtenLog, 0, 1, 8*lsn), direct)
			for _, want := range []bool{true, false} {
				time.Sleep(10 * time.Minute)
				if got := visitAt(t, jar, "www.shop.test", "", direct); asksForStrictReads(got) != want {
					t.Errorf("after write %d it got %q, want strict reads: %t", lsn, got, want)
				}
			}
		}
	})
}
