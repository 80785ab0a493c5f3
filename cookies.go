package freshet

import (
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/freshet/freshet/internal/model/token"
)

// A browser keeps the last cookie of each name that reaches it. So no name ever gets two sets of positions, and a response
// removes only cookies whose positions it has seen. Piles keep those of overlapping responses few.
const (
	cookiePrefix = "freshet-"
	// recentCookie has the part of a direct read, for the staleness bound and a second to spare.
	recentCookie, recentLife = cookiePrefix + "recent", 3 * time.Second
	// cookieLife is the most that browsers allow. Until a read has shed a write from the token, that is
	// the only record by which the user can be told of its loss.
	cookieLife = 400 * 24 * time.Hour
	// maxRemovals leaves the rest to later responses. Nginx passes on none with over 4 KB of headers, so then no cookie would ever go.
	maxRemovals = 16
)

// CookieMiddleware is Middleware for browsers: it also keeps the session in cookies, so pages need
// no script. Put it only in front of handlers that read or write.
//
// Requests may overlap. Their responses can then be held for up to 50 ms, so that they share a cookie.
// A token of over 1 KB is left out of the response's header, unless the request had that header too.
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

func cookieName(text string) string {
	return cookiePrefix + strconv.FormatUint(xxhash.Sum64String(text)>>24, 32)
}

// noteCookie names the one cookie for a note of any time.
func noteCookie(note token.Part) string {
	note.Epoch, note.Position.LSN = 0, 0
	return cookieName(partText(note))
}

func partText(part token.Part) string { return string(token.Append(nil, []token.Part{part})) }

// replaceCookies sets what the request's cookies lacked of a token, and removes those that it has done with.
func (w *tokenWriter) replaceCookies(text string) {
	parts, _ := token.Parse(nil, []byte(token.WithoutKeys(text))) // A session's own token is well formed.
	outdated := maps.Clone(w.cookies)
	delete(outdated, recentCookie) // That one only expires, since a later response may have renewed it.
	var positions, reports []string
	for _, part := range parts {
		spelled := partText(part)
		switch {
		case part.IsNote():
			name := noteCookie(part)
			if delete(outdated, name); w.cookies[name] != spelled {
				w.setCookie(name, spelled, token.ReportLife)
			}
			if part.IsReport() {
				reports = append(reports, name)
			}
		case !part.OfDirectRead():
			positions = append(positions, spelled)
		case w.cookies[recentCookie] != spelled:
			w.setCookie(recentCookie, token.AfterDirectRead(text, time.Now()), recentLife)
		}
	}

	unsaved := positions
	for name, value := range outdated {
		if saved := strings.Split(value, ","); onlySeen(value) && len(except(saved, positions)) == 0 {
			unsaved = except(unsaved, saved)
			delete(outdated, name)
		}
	}
	var next batch
	if len(unsaved) > 0 {
		value := strings.Join(unsaved, ",")
		// A pile from before a loss was reported could bring that back.
		next = piles.of(browserOf(w.request, value)+strings.Join(reports, ",")).add(value, w.cookies)
	}
	cookies := next.cookies()
	for name, value := range cookies {
		w.setCookie(name, value, cookieLife)
	}
	removals := except(slices.Concat(next.replaces, slices.Collect(maps.Keys(outdated))), slices.Collect(maps.Keys(cookies)))
	for _, name := range removals[:min(len(removals), maxRemovals)] {
		http.SetCookie(w, &http.Cookie{Name: name, Path: "/", MaxAge: -1})
	}
}

func (w *tokenWriter) setCookie(name, value string, life time.Duration) {
	http.SetCookie(w, &http.Cookie{
		Name: name, Value: value, MaxAge: int(life.Seconds()),
		Path: "/", HttpOnly: true, Secure: w.request.TLS != nil, SameSite: http.SameSiteLaxMode,
	})
}

// onlySeen reports whether a response can rely on a cookie that another may remove. It cannot on a
// position that a node may lower, such as a writer's: see token.Session.
func onlySeen(text string) bool {
	parts, _ := token.Parse(nil, []byte(text)) // A malformed token has no position.
	return !slices.ContainsFunc(parts, func(part token.Part) bool { return !part.Seen() || part.Incarnation == 0 })
}

func except(all, some []string) []string {
	return slices.DeleteFunc(slices.Clone(all), func(s string) bool { return slices.Contains(some, s) })
}
