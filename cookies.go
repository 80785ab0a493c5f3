package freshet

import (
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/freshet/freshet/internal/model/token"
)

// A browser keeps the last cookie of each name that reaches it, and only so many names. So:
//
//   - Each part of a write has a name of its own, which no overlapping response can overwrite.
//   - The parts of reads share a few names, and one may overwrite a higher one.
//   - To make up for that, a response with any new part also sets recentCookie. Whichever of those is left came with the
//     last response, and has the session's reads wait for a new proof until every read reflects all that it has seen.
const (
	cookiePrefix, recentCookie = "freshet-", cookiePrefix + "recent"
	readCookies                = 32
	// recentLife is the staleness bound, and a second to spare.
	recentLife = 3 * time.Second
	// cookieLife is the most that browsers allow. Until a read has shed a write from the token, that is
	// the only record by which the user can be told of its loss.
	cookieLife = 400 * 24 * time.Hour
)

// CookieMiddleware is Middleware for browsers: it also keeps the session in cookies, so pages need
// no script. Put it only in front of handlers that read or write.
//
// Requests may overlap. For that, a user's reads cost as much as strict ones for 2 s after a write, or a read of a row that had just changed.
func (c *Client) CookieMiddleware(next http.Handler) http.Handler { return c.middleware(next, true) }

// takeCookies adds a request's cookies to the session, and returns their values by name.
func (s *Session) takeCookies(r *http.Request) map[string]string {
	values := map[string]string{}
	for _, cookie := range r.Cookies() {
		if strings.HasPrefix(cookie.Name, cookiePrefix) {
			// A malformed token covers no write, and its cookie goes with the others.
			_ = s.Add(cookie.Value)
			values[cookie.Name] = cookie.Value
		}
	}
	return values
}

// cookieFor names the cookie that holds a part.
func cookieFor(part token.Part) (name string, life time.Duration) {
	if life = cookieLife; part.IsNote() {
		part.Epoch, part.Position.LSN, life = 0, 0, token.ReportLife
	}
	number := xxhash.Sum64(token.Append(nil, []token.Part{part})) >> 24
	if !part.Exact && !part.IsNote() {
		number %= readCookies
	}
	return cookiePrefix + strconv.FormatUint(number, 32), life
}

// replaceCookies sets what the request's cookies lacked of a token, and removes those that it has done with.
func (w *tokenWriter) replaceCookies(text string) {
	set := func(name, value string, seconds int) {
		http.SetCookie(w, &http.Cookie{
			Name: name, Value: value, MaxAge: seconds,
			Path: "/", HttpOnly: true, Secure: w.request.TLS != nil, SameSite: http.SameSiteLaxMode,
		})
	}
	parts, _ := token.Parse(nil, []byte(token.WithoutKeys(text))) // A session's own token is well formed.
	next, gained := map[string][]token.Part{}, false
	for _, part := range parts {
		spelled := string(token.Append(nil, []token.Part{part}))
		if part.OfDirectRead() {
			gained = gained || spelled != w.cookies[recentCookie]
			continue
		}
		name, _ := cookieFor(part)
		next[name] = append(next[name], part)
		gained = gained || !part.IsNote() && !slices.Contains(strings.Split(w.cookies[name], ","), spelled)
	}
	for name, parts := range next {
		if value := string(token.Append(nil, parts)); value != w.cookies[name] {
			_, life := cookieFor(parts[0])
			set(name, value, int(life.Seconds()))
		}
	}
	for name := range w.cookies {
		// That one only expires, since a later response may have renewed it.
		if next[name] == nil && name != recentCookie {
			set(name, "", -1)
		}
	}
	if gained {
		set(recentCookie, token.AfterDirectRead(text, time.Now()), int(recentLife.Seconds()))
	}
}
