package web_test

import (
	"cmp"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/freshet/freshet"
)

func TestAScriptIsNotRedirectedToTheAddressBehindAProxy(t *testing.T) {
	for location, want := range map[string]string{
		"http://app:8080/trips/1?a=b": "/trips/1?a=b", "http://app:8080/": "/",
		"https://app:8080/trips": "", "http://app:80801/trips": "", "http://app:8080//other.test": "", `http://app:8080/\other.test`: "",
	} {
		request, response := httptest.NewRequest(http.MethodPost, "http://app:8080/", nil), httptest.NewRecorder()
		request.Header.Set("Freshet-Location", "?")
		new(freshet.Client).Middleware(http.RedirectHandler(location, http.StatusSeeOther)).ServeHTTP(response, request)
		if got := response.Header().Get("Freshet-Location"); got != cmp.Or(want, location) {
			t.Errorf("%s became %s", location, got)
		}
	}
}
