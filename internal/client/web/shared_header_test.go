package web_test

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/freshet/freshet"
)

// The two parts differ in their Database, which a dump's restore changes.
func TestAResponseThatMayBeSharedKeepsAPositionFromBeforeARestore(t *testing.T) {
	const oldest, newest = "f1.0.10000100000000100001.3787152995.8", "f1.0.10000200000000100001.3787152995.10"
	request, response := httptest.NewRequest(http.MethodGet, "/", nil), httptest.NewRecorder()
	request.Header.Set(freshet.TokenHeader, oldest+".YQ,"+newest+".Yg")
	new(freshet.Client).Middleware(adding(t, "")).ServeHTTP(response, request)
	if got := response.Header().Get(freshet.TokenHeader); got != oldest+","+newest {
		t.Errorf("the response has %q", got)
	}
}
