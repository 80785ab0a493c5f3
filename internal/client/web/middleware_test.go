package web_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"net/http/httputil"
	"net/textproto"
	"net/url"
	"strings"
	"testing"

	"golang.org/x/net/websocket"

	"github.com/freshet/freshet"
)

// adding is a handler whose session gains a token, as if it had committed.
func adding(t *testing.T, token string) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := freshet.SessionFrom(r.Context()).Add(token); err != nil {
			t.Error(err)
		}
		w.WriteHeader(http.StatusNoContent)
	})
}

func serve(t *testing.T, handler http.Handler) *url.URL {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	address, err := url.Parse(server.URL)
	check(t, err)
	return address
}

// post returns the token with which a handler answers a token.
func post(handler http.Handler, token string) string {
	request, response := httptest.NewRequest(http.MethodPost, "/", nil), httptest.NewRecorder()
	request.Header.Set(freshet.TokenHeader, token)
	handler.ServeHTTP(response, request)
	return response.Result().Header.Get(freshet.TokenHeader)
}

func TestAWritesTokenSurvivesASecondMiddleware(t *testing.T) {
	client := new(freshet.Client)
	service := client.Middleware(adding(t, onShard1))
	for name, handler := range map[string]http.Handler{
		"alone":                  service,
		"under a router's":       client.Middleware(service),
		"under another client's": new(freshet.Client).Middleware(service),
		"behind a gateway":       client.Middleware(httputil.NewSingleHostReverseProxy(serve(t, service))),
		"that a handler set itself": client.Middleware(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set(freshet.TokenHeader, onShard1)
		})),
	} {
		for sent, want := range map[string]string{"": onShard1, onShard0: onShard0 + "," + onShard1} {
			if got := post(handler, sent); got != want {
				t.Errorf("%s: the response's token is %q, want %q", name, got, want)
			}
		}
	}
}

func TestMiddlewareLetsAWebSocketThrough(t *testing.T) {
	hello := websocket.Handler(func(conn *websocket.Conn) { _ = websocket.Message.Send(conn, "hello") })
	address := serve(t, new(freshet.Client).Middleware(hello)).String()
	conn, err := websocket.Dial("ws"+strings.TrimPrefix(address, "http"), "", address)
	check(t, err)
	defer conn.Close()
	if greeting, _ := io.ReadAll(conn); string(greeting) != "hello" {
		t.Errorf("got %q", greeting)
	}
}

func TestAnInformationalReplyCarriesNoToken(t *testing.T) {
	address := serve(t, new(freshet.Client).Middleware(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.WriteHeader(http.StatusEarlyHints)
		adding(t, onShard1).ServeHTTP(w, r)
	})))
	var early textproto.MIMEHeader
	ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{
		Got1xxResponse: func(_ int, header textproto.MIMEHeader) error { early = header; return nil },
	})
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, address.String(), nil)
	check(t, err)
	response, err := http.DefaultClient.Do(request)
	check(t, err)
	defer response.Body.Close()
	if _, stamped := early[freshet.TokenHeader]; early == nil || stamped || response.Header.Get(freshet.TokenHeader) != onShard1 {
		t.Errorf("the hint has %v, and the response %v", early, response.Header)
	}
}
