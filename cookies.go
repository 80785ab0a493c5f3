package freshet

import (
	"crypto/rand"
	"net/http"
	"strings"

	"github.com/freshet/freshet/internal/model/token"
)

const (
	cookiePrefix = "freshet-"
	// cookieBytes leaves room for a name and attributes. A browser silently drops a cookie of over 4,096 bytes.
	cookieBytes = 3900
	// cookieSeconds is the most that browsers allow. Until a read has shed a write from the token, that is
	// the only record by which the user can be told of its loss.
	cookieSeconds = 400 * 24 * 60 * 60
)

// CookieMiddleware is Middleware for browsers: it also keeps the session in cookies, so pages need
// no script. Put it only in front of handlers that read or write, since each response sets a cookie.
//
// One cookie would not do. A slow read that overlaps a write would overwrite the write's token with
// its own. So each response sets a cookie of a new name, and removes only those that its request had.
func (c *Client) CookieMiddleware(next http.Handler) http.Handler { return c.middleware(next, true) }

// takeCookies adds a request's cookies to the session, and returns their names.
func (s *Session) takeCookies(r *http.Request) (names []string) {
	for _, cookie := range r.Cookies() {
		if strings.HasPrefix(cookie.Name, cookiePrefix) {
			// A malformed token covers no write, and its cookie goes with the others.
			_ = s.Add(cookie.Value)
			names = append(names, cookie.Name)
		}
	}
	return names
}

func (w *tokenWriter) replaceCookies(text string) {
	set := func(name, value string, seconds int) {
		http.SetCookie(w, &http.Cookie{
			Name: name, Value: value, MaxAge: seconds,
			Path: "/", HttpOnly: true, Secure: w.request.TLS != nil, SameSite: http.SameSiteLaxMode,
		})
	}
	if text != "" {
		for _, piece := range token.Split(token.WithoutKeys(text), cookieBytes) {
			set(cookiePrefix+rand.Text()[:8], piece, cookieSeconds)
		}
	}
	for _, name := range w.cookies {
		set(name, "", -1)
	}
}
