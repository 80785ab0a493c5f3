package freshet_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/freshet/freshet"
)

func TestNestedMiddlewaresOfTwoStoresHaveOneSession(t *testing.T) {
	north, south := new(freshet.Client), new(freshet.Client)
	post(north.Middleware(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		outer := freshet.SessionFrom(r.Context())
		south.Middleware(adding(t, onShard1)).ServeHTTP(w, r)
		if outer.Token() != onShard1 {
			t.Errorf("after a write under the inner one, the outer one's session has %q", outer.Token())
		}
	})), "")
}

func TestTheExampleKeepsBothStoresOfOneServerInALongToken(t *testing.T) {
	routes := http.NewServeMux()
	routes.HandleFunc("/echo", echo)
	routes.HandleFunc("/{n}", func(w http.ResponseWriter, r *http.Request) {
		var i int
		_, _ = fmt.Sscan(r.PathValue("n"), &i)
		w.Header().Set(freshet.TokenHeader, fmt.Sprintf("f1.0.100001.3753688898.%x%012x.%s%04d", 0x9000+i%2, i, strings.Repeat("a", 60), i))
	})
	got := browse(t, routes, `await Promise.all(Array.from({ length: 32 }, (_, i) => call("/" + i))); console.log(await call("/echo"))`)
	if len(got) > 200 || !strings.Contains(got, ".900000000000001e") || !strings.Contains(got, ".900100000000001f") {
		t.Errorf("got %.200q", got)
	}
}
