package freshettest_test

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"reflect"
	"strings"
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

func TestEachRowOfAListIsDecodedAsARowIs(t *testing.T) {
	type stop struct {
		TripID int64
		Place  string
	}
	fake := freshettest.New(t)
	get := func(key string) (freshet.Row, error) { return fake.Client.Get(t.Context(), key) }
	fake.SetList("stops:1", `{"trip_id":1,"place":"a\"},{]"}`, `{"trip_id":1,"place":"b"}`)
	fake.SetList("stops:2")
	for key, want := range map[string][]stop{"stops:1": {{1, `a"},{]`}, {1, "b"}}, "stops:2": {}} {
		list, err := get(key)
		for _, list := range []freshet.Row{list, freshet.Row(string(list))} {
			if got, err := freshet.DecodeList[stop](list, err); err != nil || !reflect.DeepEqual(got, want) {
				t.Errorf("%s is %#v, %v; want %#v", key, got, err, want)
			}
		}
	}

	fake.SetList("stops:3", `{"trip_id":3,"place":"a"}`, `{"trip_id":3}`)
	fake.Set("stop:4", `{"trip_id":4,"place":"a"}`)
	fake.Fail("stops:5", freshet.ErrInvalid)
	for key, want := range map[string]string{"stops:3": "row 2", "stop:4": "not a list", "stops:5": "the test said so"} {
		if got, err := freshet.DecodeList[stop](get(key)); got != nil || err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s is %v, %v; want an error with %q", key, got, err, want)
		}
	}
	if _, err := freshet.Decode[stop](get("stops:1")); err == nil || !strings.Contains(err.Error(), "use DecodeList") {
		t.Errorf("Decode of a list gave %v", err)
	}
}
