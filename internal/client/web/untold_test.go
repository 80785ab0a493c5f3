package web_test

import (
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/model/token"
)

func TestALossEndsThoughAProxyReplacesServerErrors(t *testing.T) {
	page := new(freshet.Client).CookieMiddleware(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if session := token.InsidesFrom(r.Context()).Session; strings.Contains(session.Text(), "f1.0.") {
			session.Forget(session.Begin(), nil)
			http.Error(w, "lost", http.StatusInternalServerError)
		}
	}))
	// Each user's first report has the application's own status.
	for range 2 {
		b := newBrowser("")
		b.receive(gaining(t, b.request(), positions(writtenLog, 0, 1, 1)))
		var got []int
		for range 3 {
			response := httptest.NewRecorder()
			page.ServeHTTP(response, b.request())
			if got = append(got, response.Code); response.Code < http.StatusInternalServerError {
				b.receive(response)
			}
		}
		if !slices.Equal(got, []int{http.StatusInternalServerError, http.StatusConflict, http.StatusOK}) {
			t.Errorf("its pages had the statuses %v", got)
		}
	}
}

func TestAScriptsLossEndsThoughItsPagesCookiesChange(t *testing.T) {
	page := new(freshet.Client).Middleware(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		session := token.InsidesFrom(r.Context()).Session
		session.Forget(session.Begin(), nil)
		http.Error(w, "lost", http.StatusInternalServerError)
	}))
	held := positions(writtenLog, 0, 1, rand.IntN(1<<40))
	for click, want := range []int{http.StatusInternalServerError, http.StatusConflict} {
		request, response := httptest.NewRequest(http.MethodGet, "/", nil), httptest.NewRecorder()
		request.Header.Set(freshet.TokenHeader, held)
		request.AddCookie(&http.Cookie{Name: "clicks", Value: strconv.Itoa(click)})
		if page.ServeHTTP(response, request); response.Code != want {
			t.Errorf("page %d has status %d", click, response.Code)
		}
	}
}
