package web_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/model/token"
)

// The token of 48 shards' reads, and that of writes to them, which also name their databases.
var (
	readsOf48  = positions(seenLog, 0, 48, 8)
	writesOf48 = strings.ReplaceAll(positions(writtenLog, 0, 48, 16), ".100001.", ".12345600000000100001.")
)

// behindNginx answers 502 in place of a response with too many bytes of headers.
func behindNginx(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		response, header := httptest.NewRecorder(), new(strings.Builder)
		next.ServeHTTP(response, r)
		if _ = response.Header().Write(header); header.Len() > nginxResponseBytes {
			w.WriteHeader(http.StatusBadGateway)
			return
		}
		for name, values := range response.Header() {
			if values[0] != "" { // as some other proxies do
				w.Header()[name] = values
			}
		}
		_, _ = response.Body.WriteTo(w)
	})
}

func TestATokenThatOutgrowsAProxysResponseReachesItsCaller(t *testing.T) {
	var noted token.Session
	noted.NoteNow(0x9da7, token.FromCache)
	gains := map[string]string{"/read": readsOf48, "/write": writesOf48 + "," + noted.Text()}
	service := behindNginx(new(freshet.Client).Middleware(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		check(t, freshet.SessionFrom(r.Context()).Add(gains[r.URL.Path]))
		echo(w, r)
	})))
	want := token.Merge(gains["/read"], gains["/write"])

	session := new(freshet.Session)
	fetch := fetchWith(t, &http.Client{Transport: &freshet.Transport{Session: session}}, serve(t, service))
	fetch("/read")()
	fetch("/write")()
	script := browse(t, service, `await call("/read"); await call("/write"); console.log(await call("/"))`)
	for caller, got := range map[string]string{"Transport": session.Token(), "the script": script} {
		if sent := token.WithoutKeys(got[strings.LastIndex(got, "|")+1:]); token.Merge(sent, token.WithoutKeys(want)) != token.Merge(sent, ",") {
			t.Errorf("%s has only %d bytes of %d", caller, len(sent), len(want))
		}
	}
}

func TestOneRequestsWritesAndReadsOf48ShardsPassAProxy(t *testing.T) {
	response := httptest.NewRecorder()
	behindNginx(new(freshet.Client).Middleware(adding(t, readsOf48+","+writesOf48))).ServeHTTP(response, httptest.NewRequest(http.MethodPost, "/", nil))
	var broken error
	if response.Code != http.StatusOK {
		broken = fmt.Errorf("the caller got status %d", response.Code)
	}
	knownbug.Expect(t, "N605", broken)
}

// A node may lower a writer's position for one request, while another reads a row that only the higher one covers.
func TestAShortenedResponseRepeatsWhatAnOverlappingOneMayLower(t *testing.T) {
	seen, written := positions(seenLog, 0, 40, 8), positions(writtenLog, 99, 1, 800)
	request, response := httptest.NewRequest(http.MethodGet, "/", nil), httptest.NewRecorder()
	request.Header.Set(freshet.TokenHeader, seen+","+written)
	added := positions(seenLog, 40, 40, 8)
	new(freshet.Client).Middleware(adding(t, added)).ServeHTTP(response, request)
	if got := response.Header().Get(freshet.TokenHeader); got != added+","+written {
		t.Errorf("the response has %q", got)
	}
}

func TestACallerKeepsWhatAShortenedResponseHadNoRoomToRepeat(t *testing.T) {
	t.Run("directly", func(t *testing.T) { overlapAShortenedResponse(t, func(next http.Handler) http.Handler { return next }) })
	t.Run("behind a proxy that drops empty headers", func(t *testing.T) { overlapAShortenedResponse(t, behindNginx) })
}

func overlapAShortenedResponse(t *testing.T, proxy func(http.Handler) http.Handler) {
	lowered := positions(writtenLog, 0, 1, 8)
	service := func() http.Handler {
		began, reading, ended := make(chan struct{}), make(chan struct{}), make(chan struct{})
		return proxy(new(freshet.Client).Middleware(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch session := token.InsidesFrom(r.Context()).Session; r.URL.Path {
			case "/write":
				check(t, session.Add(writesOf48))
			case "/lower":
				close(began)
				<-reading
				session.Advance(session.Begin(), []byte(lowered))
			case "/read":
				<-began
				close(reading)
				<-ended
				check(t, session.Add(readsOf48))
			case "/end":
				close(ended)
			}
			echo(w, r)
		})))
	}
	session := new(freshet.Session)
	fetch := fetchWith(t, &http.Client{Transport: &freshet.Transport{Session: session}}, serve(t, service()))
	fetch("/write")()
	read := fetch("/read")
	fetch("/lower")()
	fetch("/end")()
	read()
	script := browse(t, service(), `await call("/write"); const read = call("/read"); await call("/lower"); await call("/end"); await read; console.log(await call("/"))`)
	for caller, got := range map[string]string{"Transport": session.Token(), "the script": script} {
		if sent := token.WithoutKeys(got[strings.LastIndex(got, "|")+1:]); token.Merge(sent, writesOf48) != sent {
			t.Errorf("%s has only %d bytes", caller, len(sent))
		}
	}
}

// A caller that only adds this response can lose the writes to an overlapping one.
func TestAShortenedResponseWithNoRoomToRepeatAsksForStrictReads(t *testing.T) {
	for _, gained := range []string{readsOf48, positions(seenLog, 0, 1, 8)} {
		request, response := httptest.NewRequest(http.MethodPost, "/", nil), httptest.NewRecorder()
		written := strings.ReplaceAll(positions(writtenLog, 0, 64, 16), ".100001.", ".12345600000000100001.")
		request.Header.Set(freshet.TokenHeader, written)
		behindNginx(new(freshet.Client).Middleware(adding(t, gained))).ServeHTTP(response, request)
		if got := response.Header().Get(freshet.TokenHeader); !asksForStrictReads(got) || !strings.Contains(got, gained) {
			t.Errorf("the response has %.100q", got)
		}
	}
}
