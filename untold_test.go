package freshet_test

import (
	"net/http"
	"net/http/httptest"
	"slices"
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
