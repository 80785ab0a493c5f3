package web_test

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/freshet/freshet"
)

// Only that position tells of a dump that was restored between the two writes.
func TestAResponseThatMayBeSharedKeepsAWritersOldestPosition(t *testing.T) {
	oldest, newest := positions(writtenLog, 0, 1, 8), positions(writtenLog, 0, 1, 16)
	request, response := httptest.NewRequest(http.MethodGet, "/", nil), httptest.NewRecorder()
	request.Header.Set(freshet.TokenHeader, oldest+".YQ,"+newest+".Yg")
	new(freshet.Client).Middleware(adding(t, "")).ServeHTTP(response, request)
	if got := response.Header().Get(freshet.TokenHeader); got != oldest+","+newest {
		t.Errorf("the response has %q", got)
	}
}
