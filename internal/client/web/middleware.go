package web

import (
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/freshet/freshet/internal/model/token"
)

// maxRepeatedBytes is the longest token that a browser gets in both a cookie and a header. Nginx takes 4 KB of headers, which one of 64 shards nearly fills.
const maxRepeatedBytes = 1 << 10

// Nginx takes 8 KB in a request's header. These leave room in that, and in a response's 4 KB.
const maxResponseBytes, maxRequestBytes = 3 << 10, 7 << 10

// Middleware gives a handler the session of each request, and the caller what that session has become.
type Middleware struct {
	Next http.Handler
	// SetsCookies also keeps the session in cookies, which are for CookieDomain if that is set.
	SetsCookies  bool
	CookieDomain string
}

// Serve answers a request whose context carries the session.
func (m Middleware) Serve(w http.ResponseWriter, r *http.Request, session *Session) {
	received := strings.Join(r.Header.Values(TokenHeader), ",")
	if session.addLong(normalize(received)) != nil {
		w.Header().Set(TokenHeader, "")
		w.Header().Set(replacesHeader, digest(received))
		http.Error(w, "malformed "+TokenHeader+" header", http.StatusBadRequest)
		return
	}
	stamped := &tokenWriter{ResponseWriter: w, request: r, session: session, replaces: received, setsCookies: m.SetsCookies, cookieDomain: m.CookieDomain, began: time.Now()}
	if m.SetsCookies {
		stamped.takeCookies()
		stamped.visit = piles.begin(r)
		defer piles.end(stamped.visit)
	}
	// The caller may have joined the report of a loss with a response that still had the lost part.
	session.Tokens.Return(token.Sent{}, "")
	if m.SetsCookies {
		// A service behind a reverse proxy looks only at the header.
		r, received = r.Clone(r.Context()), session.Tokens.Carry().Text
		r.Header.Set(TokenHeader, received)
	}
	stamped.received = session.carry(received)
	defer func() {
		if stamped.held.header != nil { // The handler has panicked.
			_ = stamped.release(whole)
		}
	}()
	m.Next.ServeHTTP(stamped, r)
	_ = stamped.release(whole) // The caller has gone, if that fails.
}

// tokenWriter sets the token header at the last moment.
type tokenWriter struct {
	http.ResponseWriter
	request *http.Request
	session *Session
	// replaces is the token that the caller sent, and received the one that the handler got.
	replaces             string
	received             carried
	setsCookies, stamped bool
	began                time.Time
	held                 heldResponse

	// cookies has the tokens in the request's cookies, by their names without partitionedSuffix.
	cookies map[string]string
	visit   *visit
	jar     jarUse
	// cookieDomain is the option, and domains are those of the response's cookies.
	cookieDomain string
	domains      []string
	// news is what other hosts have set.
	news string
	// lost names what the handler has been told of.
	lost []string
}

func (w *tokenWriter) stamp(p progress) {
	w.stamped = true
	header := w.Header()
	// A malformed token covers no write, so nothing is lost with it.
	_ = w.session.merge(w.received, w.request.Method, header)
	if p == unfinished {
		w.session.Noting.Note(w.session.Tokens)
	}
	if w.setsCookies {
		w.session.Tokens.Renew(func(note token.Part) bool { return w.cookies[noteCookie(note)] == partText(note) })
	}
	text := w.session.Tokens.Carry().Text
	if p == unfinished { // The handler's own reads must not bring this part, since it lasts for 2 s from when a node first sees it.
		text = token.Merge(text, token.AfterDirectRead(text, time.Now()))
	}
	if w.lost = newReports(w.received.header, text); len(w.lost) > 0 && mayBeShared(w.request.Method, header) {
		// Another user with the same token would take this response for their own, and drop the lost part untold.
		forbidStoring(header)
	}
	if w.setsCookies {
		w.replaceCookies(text)
		piles.end(w.visit)
		if _, asked := w.request.Header[TokenHeader]; !asked && keepsCookies(w.request) && len(text) > maxRepeatedBytes {
			header.Del(TokenHeader)
			header.Del(replacesHeader)
			return
		}
	}
	if text != "" && mayBeShared(w.request.Method, header) {
		text = token.WithoutKeys(text)
	}
	// Not every caller leaves a stranger's notes alone, so a response that asks to be kept has no report of a loss.
	kept := mayBeShared("", header) && header.Get("Cache-Control") != "no-cache"
	if text != "" && kept {
		text = token.Without(text, (*token.Part).IsReport)
	}
	// Users with no salt can have equal tokens. Each would take a cached response for their own, and its notes for their whole past.
	if unsalted := withoutNewSalt(w.replaces, text); unsalted != text && mayBeShared(w.request.Method, header) {
		if _, asked := w.request.Header[TokenHeader]; kept && !isStaleAtOnce(header) || !asked {
			text = unsalted
		} else if header.Get("Cache-Control") == "" {
			header.Set("Cache-Control", "private")
		}
	}
	replaces := digest(w.replaces)
	if added, fits := additions(w.replaces, text); fits {
		if text, replaces = added, ""; mayBeShared(w.request.Method, header) {
			forbidStoring(header) // Another user could not tell it from their own.
		}
	}
	// A cache takes each header of a 304 by itself, so neither may go without the other.
	header.Set(TokenHeader, text)
	header.Set(replacesHeader, replaces)
}

// additions returns what a long token adds to the request's, if a proxy takes that and then the next request, which has both.
//
// An overlapping response may lower some of the request's parts, so a caller must hold those anew. For a caller that does not,
// the response repeats them. If they do not fit, it asks for strict reads, which reflect whatever those parts covered.
func additions(request, response string) (added string, fits bool) {
	if len(response) <= maxResponseBytes {
		return "", false
	}
	parts, had := strings.Split(response, ","), strings.Split(normalize(request), ",")
	reliable := slices.DeleteFunc(slices.Clone(had), func(part string) bool { return !onlySeen(part) })
	added = strings.Join(except(parts, reliable), ",")
	if onlyNew := strings.Join(except(parts, had), ","); len(added) > maxResponseBytes && onlyNew != added {
		added = token.Merge(onlyNew, token.AfterDirectRead(response, time.Now()))
	}
	return added, len(added) < len(response) && len(token.Merge(normalize(request), added)) <= maxRequestBytes
}

func withoutNewSalt(request, response string) string {
	return token.Without(response, func(part *token.Part) bool {
		keyless := *part
		keyless.Key = nil
		return part.IsSalt() && !strings.Contains(request, partText(keyless))
	})
}

// newReports names the notes of reports that a response's token has, and its request's lacked.
func newReports(request, response string) (names []string) {
	parts, _ := token.Parse(nil, []byte(response)) // A session's own token is well formed.
	for _, part := range parts {
		// A cookie has no key.
		if part.Key = nil; part.IsReport() && !strings.Contains(request, partText(part)) {
			names = append(names, noteCookie(part))
		}
	}
	return names
}
