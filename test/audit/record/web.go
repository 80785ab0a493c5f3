package record

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/freshet/freshet"
)

// web is an application behind a gateway. The gateway, the service's router and its subrouter each
// have the middleware, so a token passes through three on its way in and out.
type web struct {
	gateway, service *httptest.Server
	connections      *http.Transport
	// work holds what each request's handler is to do, by the number in its query.
	work     sync.Map
	requests atomic.Int64
}

func newWeb(client *freshet.Client) *web {
	w := &web{connections: &http.Transport{MaxIdleConnsPerHost: 256}}
	w.service = httptest.NewServer(client.Middleware(client.Middleware(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		if work, found := w.work.LoadAndDelete(r.URL.RawQuery); found {
			work.(func(*freshet.Session))(freshet.SessionFrom(r.Context()))
		}
		out.WriteHeader(http.StatusNoContent)
	}))))
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: w.service.Listener.Addr().String()})
	proxy.Transport = w.connections
	w.gateway = httptest.NewServer(client.Middleware(proxy))
	return w
}

func (w *web) close() {
	w.gateway.Close()
	w.service.Close()
}

// serve runs work in the handler of a request, and returns the caller's token afterwards. A poll by the
// same caller begins before that request, and is answered after it.
func (w *web) serve(token string, work func(*freshet.Session)) (next string, err error) {
	caller := new(freshet.Session)
	if err := caller.Add(token); err != nil {
		return token, err
	}
	begun, release, polled := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	go func() {
		polled <- w.request(caller, func(*freshet.Session) {
			close(begun)
			<-release
		})
	}()
	select {
	case err = <-polled:
		close(release)
	case <-begun:
		err = w.request(caller, work)
		close(release)
		err = errors.Join(err, <-polled)
	}
	return caller.Token(), err
}

func (w *web) request(caller *freshet.Session, work func(*freshet.Session)) error {
	id := strconv.FormatInt(w.requests.Add(1), 10)
	w.work.Store(id, work)
	client := http.Client{Transport: &freshet.Transport{Base: w.connections, Session: caller}}
	response, err := client.Post(w.gateway.URL+"?"+id, "", nil)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusNoContent {
		return errors.New("the gateway answered " + response.Status)
	}
	return nil
}

// webClient reads in the application's handler.
type webClient struct {
	goClient
	web *web
}

func (c webClient) read(ctx context.Context, q request) (replies []reply, next string) {
	next, err := c.web.serve(q.token, func(session *freshet.Session) { replies = c.readIn(ctx, session, q) })
	if err != nil {
		return failAll(q, err), q.token
	}
	return replies, next
}
