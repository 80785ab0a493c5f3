package freshettest_test

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/freshettest"
)

func showTrip(w http.ResponseWriter, r *http.Request) {
	switch row, err := freshet.SessionFrom(r.Context()).Get(r.Context(), "trips:42"); {
	case freshet.Retryable(err):
		w.WriteHeader(http.StatusServiceUnavailable)
	case errors.Is(err, freshet.ErrWriteLost):
		w.WriteHeader(http.StatusConflict)
	case err != nil:
		w.WriteHeader(http.StatusBadRequest)
	case row == nil:
		w.WriteHeader(http.StatusNotFound)
	default:
		_, _ = w.Write(row)
	}
}

func TestAHandlerMeetsEveryOutcome(t *testing.T) {
	fake := freshettest.New(t)
	expect := func(status int, body string) {
		t.Helper()
		response := httptest.NewRecorder()
		fake.Client.Middleware(http.HandlerFunc(showTrip)).ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/", nil))
		if response.Code != status || response.Body.String() != body {
			t.Errorf("got %d %q; want %d %q", response.Code, response.Body, status, body)
		}
	}
	expect(http.StatusNotFound, "")
	fake.Set("trips:42", `{"id":42}`)
	expect(http.StatusOK, `{"id":42}`)
	for err, status := range map[error]int{
		freshet.ErrRefused: http.StatusServiceUnavailable, freshet.ErrWriteLost: http.StatusConflict, freshet.ErrInvalid: http.StatusBadRequest,
	} {
		fake.Fail("trips:42", err)
		expect(status, "")
	}
	fake.Delete("trips:42")
	expect(http.StatusNotFound, "")
}

func TestARowsColumnsAreWhatTheTestTakesThemFor(t *testing.T) {
	fake := freshettest.New(t)
	fake.Set("trips:42", `{"status":"done","photo":"ZG9uZQ=="}`)
	row, err := fake.Client.Get(t.Context(), "trips:42")
	for _, row := range []freshet.Row{row, freshet.Row(string(row))} {
		got, err := freshet.Decode[struct {
			Status string
			Photo  []byte
		}](row, err)
		if err != nil || got.Status != "done" || string(got.Photo) != "done" {
			t.Errorf("got %+v, %v", got, err)
		}
	}
}
