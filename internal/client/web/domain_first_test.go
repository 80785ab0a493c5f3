package web_test

import (
	"crypto/rand"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/model/token"
)

// hiddenVisits returns the requests of a new browser, through a proxy that hides Host. Each gives the handler's token, and the size of the response's cookies.
func hiddenVisits(t *testing.T, edits ...func(*http.Request)) func(client *freshet.Client, host, gained string) (string, int) {
	jar, agent := newJar(), rand.Text()
	return func(client *freshet.Client, host, gained string) (got string, size int) {
		request, response := httptest.NewRequest(http.MethodGet, "http://"+host+"/", nil), httptest.NewRecorder()
		for _, cookie := range jar.Cookies(request.URL) {
			request.AddCookie(cookie)
		}
		request.Host = "127.0.0.1:8080"
		request.Header.Set("User-Agent", agent)
		for _, edit := range edits {
			edit(request)
		}
		client.CookieMiddleware(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			got = freshet.SessionFrom(r.Context()).Token()
			check(t, freshet.SessionFrom(r.Context()).Add(gained))
		})).ServeHTTP(response, request)
		jar.SetCookies(request.URL, response.Result().Cookies())
		return got, len(strings.Join(response.Header().Values("Set-Cookie"), ""))
	}
}

func TestAPositionReachesTheDomainWhateverCookiesCameBefore(t *testing.T) {
	client := connect(t, freshet.Options{CookieDomain: "shop.test"}, nil)
	for _, before := range []string{"", ".Shop.test", "www.shop.test"} {
		visit, want := hiddenVisits(t), positions(writtenLog, 0, 1, 16)
		visit(connect(t, freshet.Options{CookieDomain: before}, nil), "www.shop.test", positions(writtenLog, 0, 1, 8))
		visit(client, "www.shop.test", want)
		if got, _ := visit(client, "api.shop.test", ""); !strings.Contains(got, want) {
			t.Errorf("after cookies for %q, the sibling has %q", before, got)
		}
	}
}

func TestALongFirstTokenIsNotSetTwice(t *testing.T) {
	client := connect(t, freshet.Options{CookieDomain: "shop.test"}, nil)
	long, visit := positions(writtenLog, 0, 20, 8), hiddenVisits(t)
	if _, size := visit(client, "www.shop.test", long); size > 2*len(long) {
		t.Errorf("a token of %d bytes took %d", len(long), size)
	}
	if got, _ := visit(client, "api.shop.test", ""); !asksForStrictReads(got) {
		t.Errorf("at first the sibling has %q", got)
	}
	visit(client, "www.shop.test", "")
	if got, _ := visit(client, "api.shop.test", ""); token.Without(got, (*token.Part).OfDirectRead) != long {
		t.Errorf("after the writer's next response the sibling has %q", got)
	}
}

func TestALongFirstTokenIsKeptOutsideTheDomain(t *testing.T) {
	client := connect(t, freshet.Options{CookieDomain: "shop.test"}, nil)
	long, visit := positions(writtenLog, 0, 20, 8), hiddenVisits(t)
	visit(client, "www.laden.test", long)
	for response := range 2 {
		if got, _ := visit(client, "www.laden.test", ""); !strings.Contains(got, long) {
			t.Errorf("after response %d the browser has %q", response, got)
		}
	}
}

func TestALongFirstTokenReachesTheDomainIfTheBrowserHasShownItsHost(t *testing.T) {
	client, long := connect(t, freshet.Options{CookieDomain: "shop.test"}, nil), positions(writtenLog, 0, 20, 8)
	byOrigin := hiddenVisits(t, withHeaders(http.MethodPost, ownFetch+"|Origin: http://www.shop.test"))
	byMark := hiddenVisits(t, withHeaders(http.MethodGet, "Sec-Fetch-Site: none|Sec-Fetch-Dest: document"))
	byMark(client, "www.shop.test", "")
	for name, visit := range map[string]func(*freshet.Client, string, string) (string, int){"its origin": byOrigin, "an earlier visit": byMark} {
		visit(client, "www.shop.test", long)
		if got, _ := visit(client, "api.shop.test", ""); !strings.Contains(got, long) {
			t.Errorf("with %s, the sibling has %q", name, got)
		}
	}
}
