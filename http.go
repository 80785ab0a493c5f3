package freshet

import (
	"cmp"
	"context"
	"net/http"

	"github.com/freshet/freshet/internal/client/web"
	"github.com/freshet/freshet/internal/model/token"
)

// TokenHeader carries a session's token in HTTP requests and responses. It is "Freshet-Token".
const TokenHeader = web.TokenHeader

type sessionKey struct{}

// WithSession returns a context that carries a session.
func WithSession(ctx context.Context, session *Session) context.Context {
	if session != nil {
		ctx = token.WithInsides(ctx, token.Insides{Session: session.tokens(), Noting: session.noting(), Split: session.split, Primaries: session.primaries})
	}
	return context.WithValue(ctx, sessionKey{}, session)
}

// SessionFrom returns the session that a context carries, or nil.
func SessionFrom(ctx context.Context) *Session {
	session, _ := ctx.Value(sessionKey{}).(*Session)
	return session
}

// Middleware gives each request the session of its Freshet-Token header, for handlers to get with
// SessionFrom. The response's header has the token, so a body of up to 32 KB is held until the handler returns or flushes.
// If the header leaves before the body is whole, the session's next reads are strict. Commit before that. Transport is the caller's side of this.
//
// The token names keys only in a response that no shared cache may keep, such as one with
// Cache-Control: private. Otherwise it covers their whole shards. A response whose handler was told of a lost write is marked no-store.
// If that has a status of 500 or more and the caller returns with the same loss, as behind a proxy's own error page, the next has 409.
//
// Middlewares nest: an inner one goes on with the outer one's session, and a token that the handler
// puts in the response, as a reverse proxy does, is merged into the session. SessionFrom reads the
// innermost one's store, and Session.On any other.
//
// A request with a malformed token gets status 400, and an empty token to start again with.
func (c *Client) Middleware(next http.Handler) http.Handler { return c.middleware(next, false) }

// CookieMiddleware is Middleware for browsers: it also keeps the session in cookies, so pages need
// no script. Put it only in front of handlers that read or write.
//
// A browser's request reads strictly unless it brings a cookie that shows that the browser's main jar is in use. So a page
// in another site's frame reads its own writes, and so does one whose browser refuses cookies. A user's arrival by a link
// or an address over HTTPS is exempt. Without Options.CookieDomain, a domain's other hosts read strictly for a few seconds
// on hearing of a new position.
//
// Requests may overlap. Their responses can then be held for up to 50 ms, so that they share a cookie.
// A browser's token of over 1 KB is left out of the response's header, unless the request had that header too.
func (c *Client) CookieMiddleware(next http.Handler) http.Handler { return c.middleware(next, true) }

func (c *Client) middleware(next http.Handler, setsCookies bool) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		session := SessionFrom(r.Context())
		if session == nil {
			session = c.NewSession()
		}
		session = session.On(c)
		middleware := web.Middleware{Next: next, SetsCookies: setsCookies, CookieDomain: c.cookieDomain}
		middleware.Serve(w, r.WithContext(WithSession(r.Context(), session)), session.forWeb())
	})
}

// Transport is an http.RoundTripper that carries a session to services behind Client.Middleware.
// It sends the session's token with each request and merges the response's token into the session,
// so requests may overlap.
//
// Tokens name keys, so use it only for your own services. A redirect to another host gets none.
type Transport struct {
	// Base makes the requests. The default is http.DefaultTransport.
	Base http.RoundTripper
	// Session is for requests whose context carries none. A program that has no Client can use
	// new(Session). A request with no session at all is passed on as it is, and only its redirects get tokens.
	Session *Session
}

// RoundTrip implements http.RoundTripper.
func (t *Transport) RoundTrip(request *http.Request) (*http.Response, error) {
	carrier := web.Transport{Base: t.Base}
	if session := cmp.Or(SessionFrom(request.Context()), t.Session); session != nil {
		carrier.Session = session.forWeb()
	}
	return carrier.RoundTrip(request)
}

func (s *Session) forWeb() *web.Session { return &web.Session{Tokens: s.tokens(), Noting: s.noting()} }
