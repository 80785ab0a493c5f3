package web_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/model/token"
)

// The methods are taken from the servers' own writers, so that one which a new Go adds fails this test.
func TestTheWriterHasEveryMethodOfTheOneThatItWraps(t *testing.T) {
	for _, http2 := range []bool{false, true} {
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(inner http.ResponseWriter, r *http.Request) {
			new(freshet.Client).Middleware(http.HandlerFunc(func(outer http.ResponseWriter, _ *http.Request) {
				for method := range reflect.TypeOf(inner).Methods() {
					got, want := reflect.ValueOf(outer).MethodByName(method.Name), reflect.ValueOf(inner).MethodByName(method.Name)
					if !got.IsValid() || got.Type() != want.Type() {
						t.Errorf("over %s the writer lacks %s", r.Proto, method.Name)
					}
				}
			})).ServeHTTP(inner, r)
		}))
		server.EnableHTTP2 = http2
		server.StartTLS()
		t.Cleanup(server.Close)
		response, err := server.Client().Get(server.URL)
		check(t, err)
		check(t, response.Body.Close())
	}
}

// readerFunc lets a test act when a body is first read.
type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(p []byte) (int, error) { return f(p) }

func TestEachWayToStartAResponseSendsTheToken(t *testing.T) {
	body := strings.Repeat("row\n", 1000)
	for name, respond := range map[string]func(w http.ResponseWriter, commit func()){
		"WriteString": func(w http.ResponseWriter, commit func()) {
			commit()
			_, _ = w.(io.StringWriter).WriteString(body)
		},
		"FlushError": func(w http.ResponseWriter, commit func()) {
			commit()
			check(t, w.(interface{ FlushError() error }).FlushError())
			_, _ = w.Write([]byte(body))
		},
		"ReadFrom, whose source commits": func(w http.ResponseWriter, commit func()) {
			committing := readerFunc(func([]byte) (int, error) { commit(); return 0, io.EOF })
			if n, err := w.(io.ReaderFrom).ReadFrom(io.MultiReader(committing, strings.NewReader(body))); n != int64(len(body)) || err != nil {
				t.Errorf("ReadFrom gave %d, %v", n, err)
			}
		},
	} {
		address := serve(t, new(freshet.Client).Middleware(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			respond(w, func() { check(t, freshet.SessionFrom(r.Context()).Add(onShard1)) })
		})))
		session := new(freshet.Session)
		got := fetchWith(t, &http.Client{Transport: &freshet.Transport{Session: session}}, address)("/")()
		if written := token.Without(session.Token(), (*token.Part).OfDirectRead); got != body || written != onShard1 || (session.Token() != written) != (name == "FlushError") {
			t.Errorf("%s gave %d bytes, and the token %q", name, len(got), session.Token())
		}
	}
}

func TestWhatAHandlerReadsAfterItsFirstWriteIsCovered(t *testing.T) {
	long := strings.Repeat("x", 40<<10)
	for name, c := range map[string]struct {
		start  func(http.ResponseWriter)
		strict bool
	}{
		"a status":      {func(w http.ResponseWriter) { w.WriteHeader(http.StatusOK) }, false},
		"a short write": {func(w http.ResponseWriter) { _, _ = w.Write([]byte("<html>")) }, false},
		"all of a declared length": {func(w http.ResponseWriter) {
			w.Header().Set("Content-Length", "3")
			_, _ = w.Write([]byte("row"))
		}, false},
		"a long write": {func(w http.ResponseWriter) { _, _ = w.Write([]byte(long)) }, true},
		"a long copy":  {func(w http.ResponseWriter) { _, _ = w.(io.ReaderFrom).ReadFrom(strings.NewReader(long)) }, true},
		"a flush":      {func(w http.ResponseWriter) { w.(http.Flusher).Flush() }, true},
	} {
		address := serve(t, new(freshet.Client).Middleware(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			c.start(w)
			if own := freshet.SessionFrom(r.Context()).Token(); own != "" {
				t.Errorf("after %s the handler's own reads bring %q", name, own)
			}
			check(t, freshet.SessionFrom(r.Context()).Add(onShard1))
			if w.Header().Get("Content-Length") == "" {
				_, _ = w.Write([]byte("row"))
			}
		})))
		session := new(freshet.Session)
		body := fetchWith(t, &http.Client{Transport: &freshet.Transport{Session: session}}, address)("/")()
		got := session.Token()
		if strict := got != token.Without(got, (*token.Part).OfDirectRead); !strings.HasSuffix(body, "row") || strict != c.strict || !strict && got != onShard1 {
			t.Errorf("after %s the token is %q", name, got)
		}
	}
}

func TestAHeldResponseIsTheSameAsAPlainOne(t *testing.T) {
	for name, handler := range map[string]http.HandlerFunc{
		"trailers and a late header": func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Trailer", "Sum")
			_, _ = w.Write([]byte("<html>"))
			w.Header().Set("Sum", "7")
			w.Header().Set("Late", "1")
		},
		"two statuses": func(w http.ResponseWriter, _ *http.Request) {
			w.WriteHeader(http.StatusTeapot)
			w.Header().Set("Late", "1")
			w.WriteHeader(http.StatusOK)
		},
		"an empty write": func(w http.ResponseWriter, _ *http.Request) {
			_, _ = w.Write(nil)
			w.Header().Set("Late", "1")
			w.WriteHeader(http.StatusTeapot)
		},
		"a panic": func(w http.ResponseWriter, _ *http.Request) {
			_, _ = w.Write([]byte("half"))
			panic("recovered")
		},
	} {
		describe := func(h http.Handler) string {
			response, err := http.Get(serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				defer func() { _ = recover() }()
				h.ServeHTTP(w, r)
			})).String())
			check(t, err)
			defer response.Body.Close()
			body, err := io.ReadAll(response.Body)
			return fmt.Sprint(response.Status, response.Header["Content-Type"], response.Header["Late"], response.Trailer, string(body), err)
		}
		if got, want := describe(new(freshet.Client).Middleware(handler)), describe(handler); got != want {
			t.Errorf("%s gave %s, want %s", name, got, want)
		}
	}
}

// lazy only notes a status, as Gin's writer does.
type lazy struct {
	http.ResponseWriter
	status int
}

func (l *lazy) WriteHeader(status int) { l.status = status }
func (l *lazy) WriteHeaderNow()        { l.ResponseWriter.WriteHeader(l.status) }

func TestNothingIsHeldFromAWriterThatSendsItsOwnHead(t *testing.T) {
	recorder := httptest.NewRecorder()
	inner := &lazy{recorder, http.StatusOK}
	new(freshet.Client).Middleware(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(http.StatusUnauthorized)
		w.Header().Set("Content-Type", "application/json")
		inner.WriteHeaderNow()
	})).ServeHTTP(inner, httptest.NewRequest(http.MethodGet, "/", nil))
	if sent := recorder.Result(); sent.StatusCode != http.StatusUnauthorized || sent.Header.Get("Content-Type") != "application/json" || sent.Header.Get(freshet.TokenHeader) == "" {
		t.Errorf("the head is %s, %v", sent.Status, sent.Header)
	}
}

// bare hides all that a writer can do beyond http.ResponseWriter.
type bare struct{ http.ResponseWriter }

func TestAStreamingHandlerHearsThatItsCallerHasGone(t *testing.T) {
	for _, hidden := range []bool{false, true} {
		ctx, leave := context.WithCancel(t.Context())
		heard := make(chan struct{})
		streaming := new(freshet.Client).Middleware(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			gone := w.(interface{ CloseNotify() <-chan bool }).CloseNotify()
			leave()
			<-gone
			close(heard)
		}))
		address := serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if hidden {
				w = bare{w}
			}
			streaming.ServeHTTP(w, r)
		}))
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, address.String(), nil)
		check(t, err)
		if _, err := http.DefaultClient.Do(request); !errors.Is(err, context.Canceled) { //nolint:bodyclose // There is no response.
			t.Fatalf("the caller got %v", err)
		}
		<-heard
	}
}

func TestTheWriterSaysWhatTheWrappedOneCannotDo(t *testing.T) {
	new(freshet.Client).Middleware(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		control := http.NewResponseController(w)
		for name, err := range map[string]error{
			"Push": w.(http.Pusher).Push("/style.css", nil), "Flush": control.Flush(), "EnableFullDuplex": control.EnableFullDuplex(),
			"SetReadDeadline": control.SetReadDeadline(time.Time{}), "SetWriteDeadline": control.SetWriteDeadline(time.Time{}),
		} {
			if !errors.Is(err, http.ErrNotSupported) {
				t.Errorf("%s gave %v", name, err)
			}
		}
	})).ServeHTTP(bare{httptest.NewRecorder()}, httptest.NewRequest(http.MethodGet, "/", nil))
}
