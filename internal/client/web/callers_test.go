package web_test

import (
	"fmt"
	"hash/fnv"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"strings"
	"testing"

	"github.com/freshet/freshet"
)

// browse runs a script in which call is the example's fetch, and returns what it prints.
func browse(t *testing.T, handler http.Handler, script string) string {
	if _, err := exec.LookPath("node"); err != nil {
		t.Skip("needs Node.js")
	}
	out, err := exec.CommandContext(t.Context(), "node", "--input-type=module", "-e", `
		import { newSession } from "../../../examples/browser/session.mjs";
		const session = newSession();
		const call = (path, options) => session(process.argv[1] + path, options).then((r) => r.text());`+script, serve(t, handler).String()).CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return strings.TrimSpace(string(out))
}

// echo shows what a request carried.
func echo(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	_, _ = fmt.Fprintf(w, "%s %s|%s|%s", r.Method, body, r.Header.Get("Authorization"), r.Header.Get(freshet.TokenHeader))
}

func TestTheTokenOfAWriteSurvivesItsRedirect(t *testing.T) {
	elsewhere := serve(t, http.HandlerFunc(echo)).String()
	for _, test := range []struct {
		status   int
		to, want string
	}{
		{http.StatusSeeOther, "/echo", "GET |secret|" + onShard1},
		{http.StatusFound, "echo", "GET |secret|" + onShard1},
		{http.StatusTemporaryRedirect, "/echo", "POST form|secret|" + onShard1},
		{http.StatusSeeOther, elsewhere, "GET ||"},
	} {
		routes := http.NewServeMux()
		routes.HandleFunc("/echo", echo)
		routes.HandleFunc("/write", func(w http.ResponseWriter, r *http.Request) {
			_ = freshet.SessionFrom(r.Context()).Add(onShard1)
			http.Redirect(w, r, test.to, test.status)
		})
		service := new(freshet.Client).Middleware(routes)
		got := browse(t, service, `console.log(await call("/write", { method: "POST", body: "form", headers: { Authorization: "secret" } }));
			console.log(await call("/echo"))`)
		if want := test.want + "\nGET ||" + onShard1; got != want {
			t.Errorf("%d to %s: got %q, want %q", test.status, test.to, got, want)
		}
		plain := httptest.NewRecorder()
		if service.ServeHTTP(plain, httptest.NewRequest(http.MethodPost, "/write", nil)); plain.Header().Get("Location") == "" {
			t.Error("a caller that did not ask lost its redirect")
		}
	}
}

func TestTheExampleSendsARequestObjectAsFetchDoes(t *testing.T) {
	routes := http.NewServeMux()
	routes.HandleFunc("/echo", echo)
	routes.Handle("/307", http.RedirectHandler("/echo", http.StatusTemporaryRedirect))
	routes.Handle("/303", http.RedirectHandler("/echo", http.StatusSeeOther))
	routes.Handle("/away", http.RedirectHandler(serve(t, http.HandlerFunc(echo)).String(), http.StatusTemporaryRedirect))
	got := browse(t, new(freshet.Client).Middleware(routes), `
		const write = { method: "POST", body: "form", headers: { Authorization: "secret" } };
		for (const [path, own, options] of [
			["/echo", write], ["/307", write], ["/303", write], ["/away", write], ["/307", write, { method: "PUT" }],
			["/307", { headers: write.headers }], ["/307", { ...write, redirect: "manual" }], ["/echo", { signal: AbortSignal.abort() }],
		]) {
			const outcome = (send) => send(new Request(process.argv[1] + path, own), options)
				.then(async (r) => r.status + " " + await r.text(), (error) => error.name);
			const [got, want] = [await outcome(session), await outcome(fetch)];
			console.log(got === want ? "same" : path + ": got " + got + ", want " + want);
		}`)
	if got != strings.TrimSpace(strings.Repeat("same\n", 8)) {
		t.Error(got)
	}
}

func TestTransportKeepsTheTokenOfAWriteAtTheHostOfARedirect(t *testing.T) {
	other, session := serve(t, new(freshet.Client).Middleware(adding(t, onShard1))), resume(t, new(freshet.Client), onShard0)
	caller := &http.Client{Transport: &freshet.Transport{Session: session}}
	fetchWith(t, caller, serve(t, http.RedirectHandler(other.String(), http.StatusTemporaryRedirect)))("/")()
	if session.Token() != onShard0+","+onShard1 {
		t.Errorf("got %q", session.Token())
	}
}

// keyedPart is the token of a write to one of many keys.
func keyedPart(i int) string {
	return fmt.Sprintf("f1.0.1.1.%x.%s%04d", 0x100+i, strings.Repeat("a", 60), i)
}

func TestManyOverlappingRequestsLeaveAShortToken(t *testing.T) {
	routes := http.NewServeMux()
	routes.HandleFunc("/echo", echo)
	routes.HandleFunc("/{n}", func(w http.ResponseWriter, r *http.Request) {
		var i int
		_, _ = fmt.Sscan(r.PathValue("n"), &i)
		w.Header().Set("Cache-Control", "private")
		adding(t, keyedPart(i)).ServeHTTP(w, r)
	})
	got := browse(t, new(freshet.Client).Middleware(routes), `await Promise.all(Array.from({ length: 64 }, (_, i) => call("/" + i)));
		console.log(await call("/echo"))`)
	if want := "GET ||f1.0.1.1.13f"; got != want {
		t.Errorf("got %.100q, want %q", got, want)
	}
}

func TestACallerThatOnlyJoinsTokensIsAlwaysToldToDropThem(t *testing.T) {
	var long []string
	for i := range 1000 {
		long = append(long, keyedPart(i))
	}
	for sent, status := range map[string]int{
		"," + onShard0: http.StatusNoContent, ",": http.StatusNoContent, strings.Join(long, ","): http.StatusNoContent, "garbled": http.StatusBadRequest,
	} {
		request, response := httptest.NewRequest(http.MethodPost, "/", nil), httptest.NewRecorder()
		request.Header.Set(freshet.TokenHeader, sent)
		new(freshet.Client).Middleware(adding(t, "")).ServeHTTP(response, request)
		hash := fnv.New64a()
		_, _ = io.WriteString(hash, sent)
		header := response.Result().Header
		if response.Code != status || header.Get("Freshet-Token-Replaces") != fmt.Sprintf("%x", hash.Sum64()) {
			t.Errorf("%.40q: status %d, and %.200v", sent, response.Code, fmt.Sprint(header))
		}
		if next := header.Get(freshet.TokenHeader); len(sent) > 1000 && (len(next) > 512 || !strings.Contains(next, "f1.0.1.1.4e7")) {
			t.Errorf("the long token became %.200q", next)
		}
	}
}

// A cache updates its stored headers with those of a 304, and keeps the others.
func TestARevalidatedResponseReplacesNoOtherCallersToken(t *testing.T) {
	handler := new(freshet.Client).Middleware(http.NotFoundHandler())
	stored := http.Header{}
	fetch := func(token string) (replaces string) {
		request, response := httptest.NewRequest(http.MethodGet, "/", nil), httptest.NewRecorder()
		request.Header.Set(freshet.TokenHeader, token)
		handler.ServeHTTP(response, request)
		maps.Copy(stored, response.Header())
		return stored.Get("Freshet-Token-Replaces")
	}
	if users := fetch("f1.1.1.1.ff"); fetch("") == users {
		t.Errorf("the visitor's token %q replaces the user's", stored.Get(freshet.TokenHeader))
	}
}

func TestTheExampleSendsNoTokenWhereAProxyRedirects(t *testing.T) {
	routes := http.NewServeMux()
	routes.HandleFunc("/echo", echo)
	routes.Handle("/write", new(freshet.Client).Middleware(adding(t, onShard1)))
	routes.Handle("/near", http.RedirectHandler("/echo", http.StatusFound))
	routes.Handle("/away", http.RedirectHandler(serve(t, http.HandlerFunc(echo)).String(), http.StatusFound))
	got := browse(t, routes, `await call("/write"); console.log(await call("/away")); console.log(await call("/near"))`)
	if want := "GET ||\nGET ||" + onShard1; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}
