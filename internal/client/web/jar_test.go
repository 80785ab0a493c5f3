package web_test

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/freshet/freshet"
)

// withHeaders adds lines such as "Origin: null|Sec-Fetch-Site: none" to a request.
func withHeaders(method, lines string) func(*http.Request) {
	return func(r *http.Request) {
		r.Method = method
		for line := range strings.SplitSeq(lines, "|") {
			if name, value, found := strings.Cut(line, ": "); found {
				r.Header.Add(name, value)
			}
		}
	}
}

const ownFetch = "Sec-Fetch-Site: same-origin|Sec-Fetch-Dest: empty"

func TestABrowsersRequestReadsStrictlyUnlessItShowsThatItsCookiesCome(t *testing.T) {
	for _, c := range []struct {
		method, headers string
		strict          bool
	}{
		{http.MethodPost, "Origin: http://pay.test", true},
		{http.MethodPost, "Origin: null", true},
		{http.MethodPost, "Origin: http://shop.test", true},
		{http.MethodGet, "Referer: http://shop.test/", true},
		{http.MethodGet, "User-Agent: Mozilla/5.0", true},
		{http.MethodPost, "Sec-Fetch-Site: cross-site|Sec-Fetch-Dest: document", true},
		{http.MethodGet, "Sec-Fetch-Site: cross-site|Sec-Fetch-Dest: iframe", true},
		{http.MethodGet, "Sec-Fetch-Site: same-site|Sec-Fetch-Mode: cors", true},
		{http.MethodGet, "Sec-Fetch-Site: same-site|Sec-Fetch-Mode: cors|Cookie: login=ana", true},
		{http.MethodGet, "Sec-Fetch-Site: same-origin|Sec-Fetch-Dest: document", true},
		{http.MethodGet, "Sec-Fetch-Site: none|Sec-Fetch-Dest: document|Cache-Control: max-age=0", true},
		{http.MethodGet, ownFetch, true},
		{http.MethodGet, "Sec-Fetch-Site: cross-site|Sec-Fetch-Dest: document", false},
		{http.MethodGet, "Sec-Fetch-Site: none|Sec-Fetch-Dest: document", false},
		{http.MethodGet, "User-Agent: Mozilla/5.0 (compatible; Crawler)|X-Forwarded-Proto: https", false},
		{http.MethodGet, "Origin: http://pay.test|" + freshet.TokenHeader + ": ", false},
		{http.MethodGet, "", false},
	} {
		jar := newJar()
		if got := visitAt(t, jar, "shop.test", "", withHeaders(c.method, c.headers)); asksForStrictReads(got) != c.strict {
			t.Errorf("%+v got %q", c, got)
		}
		if got := visitAt(t, jar, "shop.test", "", withHeaders(c.method, c.headers)); got != "" {
			t.Errorf("%+v got %q, though it brought the first response's cookies", c, got)
		}
	}
}

func TestANewcomerIsGreetedUnlessItsPageAsksToBeCached(t *testing.T) {
	for control, cookies := range map[string]int{"": 1, "private": 1, "public, max-age=60": 0} {
		request, response := httptest.NewRequest(http.MethodGet, "/", nil), httptest.NewRecorder()
		withHeaders(http.MethodGet, "Sec-Fetch-Site: none|Sec-Fetch-Dest: document")(request)
		response.Header().Set("Cache-Control", control)
		new(freshet.Client).CookieMiddleware(adding(t, "")).ServeHTTP(response, request)
		if got := response.Result().Cookies(); len(got) != cookies {
			t.Errorf("with Cache-Control %q, the response sets %v", control, got)
		}
	}
}

// A page that no middleware served may write with its first request. That gets partitioned cookies, since it could be a frame's.
func TestAFirstWritesPartitionedCookieMovesToTheMainJar(t *testing.T) {
	written, agent := positions(writtenLog, 0, 1, 8), newBrowser("").agent
	var partition, main []*http.Cookie
	visit := func(gained string, jars ...[]*http.Cookie) (got string) {
		request, response := httptest.NewRequest(http.MethodGet, "https://shop.test/", nil), httptest.NewRecorder()
		withHeaders(http.MethodGet, ownFetch+"|User-Agent: "+agent)(request)
		for _, cookie := range slices.Concat(jars...) {
			request.AddCookie(cookie)
		}
		new(freshet.Client).CookieMiddleware(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			got = freshet.SessionFrom(r.Context()).Token()
			adding(t, gained).ServeHTTP(w, r)
		})).ServeHTTP(response, request)
		for _, cookie := range response.Result().Cookies() {
			jar := &main
			if cookie.Partitioned {
				jar = &partition
			}
			*jar = slices.DeleteFunc(*jar, func(old *http.Cookie) bool { return old.Name == cookie.Name && old.Domain == cookie.Domain })
			if cookie.MaxAge > 0 {
				*jar = append(*jar, cookie)
			}
		}
		return got
	}
	visit(written)
	if got := visit("", main); !asksForStrictReads(got) {
		t.Errorf("a frame that gets only the main jar has %q", got)
	}
	if got := visit("", partition, main); !strings.Contains(got, written) {
		t.Errorf("the page has %q", got)
	}
	if got := visit("", main); !strings.Contains(got, written) || slices.ContainsFunc(partition, func(c *http.Cookie) bool { return c.Value == written }) {
		t.Errorf("after the page's next response the main jar has %q, and the partition %v", got, partition)
	}
}

// Such a cache is nginx, or a CDN, in front of pages that it asks for without the visitor's cookies.
func TestACacheThatKeepsNoCookieGetsAResponseToKeepAndABrowserItsGreeting(t *testing.T) {
	const tries = 64
	client := connect(t, freshet.Options{CookieDomain: "shop.test"}, nil)
	for control, alwaysGreets := range map[string]bool{"public, max-age=60": false, "no-cache": true, "private, max-age=60": true, "": true} {
		greetings := 0
		for range tries {
			request, response := httptest.NewRequest(http.MethodGet, "/", nil), httptest.NewRecorder()
			withHeaders(http.MethodGet, ownFetch)(request)
			response.Header().Set("Cache-Control", control)
			client.CookieMiddleware(adding(t, "")).ServeHTTP(response, request)
			greetings += min(1, len(response.Result().Cookies()))
		}
		if greetings == 0 || (greetings == tries) != alwaysGreets {
			t.Errorf("with Cache-Control %q, %d of %d responses set a cookie", control, greetings, tries)
		}
	}
}
