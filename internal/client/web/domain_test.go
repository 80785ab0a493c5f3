package web_test

import (
	"cmp"
	"crypto/rand"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/model/token"
)

func TestCookieDomainLeavesNoHostWithoutItsSession(t *testing.T) {
	client := connect(t, freshet.Options{CookieDomain: ".Shop.test"}, nil)
	for _, c := range []struct{ writer, reader, proxied string }{
		{"api.shop.test", "www.shop.test", ""},
		{"api.shop.test", "www.shop.test", "127.0.0.1:8080"},
		{"api.shop.test", "www.shop.test", "app.default.svc"},
		{"www.laden.test", "www.laden.test", ""},
		{"www.laden.test", "www.laden.test", "127.0.0.1:8080"},
		{"myshop.test", "myshop.test", ""},
		{"10.0.0.1", "10.0.0.1", ""},
	} {
		jar, agent := newJar(), rand.Text() // The process merges the positions of browsers that look alike.
		visit := func(host, gained string) (got string, set []*http.Cookie) {
			request, response := httptest.NewRequest(http.MethodGet, "http://"+host+"/", nil), httptest.NewRecorder()
			for _, cookie := range jar.Cookies(request.URL) {
				request.AddCookie(cookie)
			}
			request.Host = cmp.Or(c.proxied, host)
			request.Header.Set("User-Agent", agent)
			client.CookieMiddleware(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
				got = freshet.SessionFrom(r.Context()).Token()
				check(t, freshet.SessionFrom(r.Context()).Add(gained))
			})).ServeHTTP(response, request)
			jar.SetCookies(request.URL, response.Result().Cookies())
			return got, response.Result().Cookies()
		}
		for lsn := range 3 {
			want := positions(writtenLog, 0, 1, 8+8*lsn)
			_, set := visit(c.writer, want)
			copies := 0
			for _, cookie := range set {
				if token.Merge(cookie.Value, want) == cookie.Value {
					copies++
				}
			}
			if got, _ := visit(c.reader, ""); token.Without(got, (*token.Part).OfDirectRead) != want || lsn > 0 && copies > 1 {
				t.Errorf("%+v: write %d set %d cookies, and then the session had %q", c, lsn, copies, got)
			}
		}
	}
}
