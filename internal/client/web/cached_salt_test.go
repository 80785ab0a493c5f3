package web_test

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/model/token"
)

// Every empty token has one hash, so its session would take a cached page's notes for the whole of its own past.
func TestNoResponseThatACacheMayKeepMakesAPastKnown(t *testing.T) {
	for _, c := range []struct {
		control, wantControl string
		scripted, known      bool
	}{
		{"public, max-age=60", "public, max-age=60", true, false},
		{"", "", false, false},
		{"", "private", true, true},
		{"no-cache", "no-cache", true, true},
		{"no-cache, must-revalidate", "no-cache, must-revalidate", true, true},
		{"public, max-age=0", "public, max-age=0", true, true},
		{"max-age=0, s-maxage=60", "max-age=0, s-maxage=60", true, false},
		{"private", "private", false, true},
	} {
		request, response := httptest.NewRequest(http.MethodGet, "/", nil), httptest.NewRecorder()
		if c.scripted {
			request.Header.Set(freshet.TokenHeader, "")
		}
		new(freshet.Client).Middleware(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			token.InsidesFrom(r.Context()).Session.NoteNow(0, token.FromReplica)
			if c.control != "" {
				w.Header().Set("Cache-Control", c.control)
			}
		})).ServeHTTP(response, request)
		var next token.Session
		check(t, next.Add(response.Header().Get(freshet.TokenHeader)))
		if control := response.Header().Get("Cache-Control"); (next.Past() == token.Noted) != c.known || control != c.wantControl {
			t.Errorf("%+v: got %q with %q", c, next.Text(), control)
		}
	}
}
