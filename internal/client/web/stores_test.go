package web_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/model/token"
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

func TestTheNotesOfOverlappingResponsesMergeInTheExample(t *testing.T) {
	routes := http.NewServeMux()
	routes.HandleFunc("/echo", echo)
	routes.HandleFunc("/read", func(w http.ResponseWriter, _ *http.Request) {
		var session token.Session
		session.NoteNow(0x9000, token.FromCache)
		w.Header().Set(freshet.TokenHeader, session.Text())
	})
	if got := browse(t, routes, `await Promise.all(Array.from({ length: 64 }, () => call("/read"))); console.log(await call("/echo"))`); len(got) > 200 {
		t.Errorf("the next request's token has %d bytes", len(got))
	}
}
