package web

import (
	"bufio"
	"hash/fnv"
	"io"
	"maps"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/freshet/freshet/internal/model/token"
)

// TokenHeader carries a session's token in HTTP requests and responses.
const TokenHeader = "Freshet-Token"

// replacesHeader is in a response whose token continues that of the request, and holds its digest.
const replacesHeader = "Freshet-Token-Replaces"

// locationHeader is in a request whose caller follows redirects itself, and then takes the place of Location.
// A script cannot otherwise see a redirect, or the token in it.
const locationHeader = "Freshet-Location"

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
		stamped.cookies, stamped.visit = session.takeCookies(r), piles.begin(r)
		stamped.domains = cookieDomains(r, m.CookieDomain)
		defer piles.end(stamped.visit)
		if stamped.astray, stamped.news = mayLackCookies(r), newsFromElsewhere(r); stamped.astray || stamped.news != "" {
			session.readStrictly()
		}
	}
	// The caller may have joined the report of a loss with a response that still had the lost part.
	session.Tokens.Return(token.Sent{}, "")
	if m.SetsCookies {
		// A service behind a reverse proxy looks only at the header.
		r, received = r.Clone(r.Context()), session.Tokens.Carry().Text
		r.Header.Set(TokenHeader, received)
	}
	stamped.received = session.carry(received)
	m.Next.ServeHTTP(stamped, r)
	stamped.stamp()
}

// headerToken returns the token of a request or a response.
func headerToken(header http.Header) string {
	return normalize(strings.Join(header.Values(TokenHeader), ","))
}

// normalize drops empty parts, and the spaces with which a proxy may join repeated headers.
func normalize(text string) string {
	return strings.Join(strings.FieldsFunc(text, func(r rune) bool { return r == ',' || r == ' ' }), ",")
}

// addLong is Add for a caller that only joins tokens, and so may outgrow their limit.
func (s *Session) addLong(text string) error {
	for _, piece := range token.Split(text, token.MaxBytes) {
		if err := s.Add(piece); err != nil {
			return err
		}
	}
	return nil
}

// digest names a token in replacesHeader.
func digest(token string) string {
	hash := fnv.New64a()
	_, _ = io.WriteString(hash, token)
	return strconv.FormatUint(hash.Sum64(), 16)
}

// carried is the token in a request's header, and what of the session the response may replace.
type carried struct {
	header string
	sent   token.Sent
}

// carry notes that a request leaves with a token. Its response may replace the session's tokens
// only if those are all in the request.
func (s *Session) carry(header string) carried {
	sent := s.Tokens.Carry()
	if short, _ := token.Join(normalize(header)); sent.Text != header && sent.Text != short {
		sent = token.Sent{}
	}
	return carried{header, sent}
}

// merge takes in the token of a response. The session forgets what the response leaves out only
// if the server says that it started from the request's token.
func (s *Session) merge(request carried, method string, response http.Header) error {
	next := headerToken(response)
	if _, err := token.Join(next); err != nil {
		return err
	}
	if _, present := response[TokenHeader]; present && response.Get(replacesHeader) == digest(request.header) {
		s.Tokens.Return(request.sent, next)
		return nil
	}
	if slices.Equal(response[replacesHeader], []string{""}) {
		// It has only its additions, and still relies on the request's parts.
		s.Tokens.Return(token.Sent{}, token.Merge(normalize(request.header), next))
		return nil
	}
	if replaces := response.Get(replacesHeader); isRead(method) && replaces != "" && replaces != digest("") {
		// It continues another token, so a cache has kept it. That user's losses are not this one's.
		// Or a gateway passes it on, whose Transport has taken its parts already.
		held := s.Token()
		return s.Add(token.Opened(token.Without(next, func(part *token.Part) bool { return part.IsNote() || token.Merge(held, partText(*part)) == held })))
	}
	return s.addStrangers(response)
}

func isRead(method string) bool {
	return method == http.MethodGet || method == http.MethodHead
}

// addStrangers takes the token of a response that may be a cache's. Its notes would be of another user's reads.
func (s *Session) addStrangers(response http.Header) error {
	if response.Get(replacesHeader) == "" {
		return s.Add(headerToken(response)) // A handler has set it.
	}
	return s.Add(token.Without(headerToken(response), (*token.Part).IsNote))
}

// tokenWriter sets the token header at the last moment.
type tokenWriter struct {
	http.ResponseWriter
	request *http.Request
	session *Session
	// replaces is the token that the caller sent, and received the one that the handler got.
	replaces string
	received carried
	// cookies are those that the request had.
	cookies              map[string]string
	visit                *visit
	setsCookies, stamped bool
	cookieDomain         string
	// domains are those of the response's cookies.
	domains []string
	// astray says that it may have lacked some, and news is what other hosts have set.
	news   string
	astray bool
	began  time.Time
	// lost names what the handler has been told of.
	lost []string
}

func (w *tokenWriter) stamp() {
	if w.stamped {
		return
	}
	w.stamped = true
	header := w.Header()
	// A malformed token covers no write, so nothing is lost with it.
	_ = w.session.merge(w.received, w.request.Method, header)
	if w.setsCookies {
		w.session.Tokens.Renew(func(note token.Part) bool { return w.cookies[noteCookie(note)] == partText(note) })
	}
	text := w.session.Tokens.Carry().Text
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
		text = token.ForWholeShards(text)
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
// An overlapping response may lower some of the request's parts. Those are repeated if there is room, since not every caller holds them anew.
func additions(request, response string) (added string, fits bool) {
	if len(response) <= maxResponseBytes {
		return "", false
	}
	parts, had := strings.Split(response, ","), strings.Split(normalize(request), ",")
	reliable := slices.DeleteFunc(slices.Clone(had), func(part string) bool { return !onlySeen(part) })
	if added = strings.Join(except(parts, reliable), ","); len(added) > maxResponseBytes {
		added = strings.Join(except(parts, had), ",")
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

func forbidStoring(response http.Header) {
	maps.DeleteFunc(response, func(name string, _ []string) bool { return speaksToCDN(name) })
	response.Set("Cache-Control", "no-store")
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

// speaksToCDN reports whether a header overrides Cache-Control there.
func speaksToCDN(name string) bool {
	return strings.HasSuffix(name, "-Cache-Control") || name == "Surrogate-Control" || name == "X-Accel-Expires"
}

func cacheControl(response http.Header) string {
	return strings.ToLower(strings.ReplaceAll(strings.Join(response.Values("Cache-Control"), ","), " ", ""))
}

// isStaleAtOnce reports whether a shared cache must ask again before each use of a response.
func isStaleAtOnce(response http.Header) bool {
	control := cacheControl(response)
	if strings.Contains(control, "s-maxage") || slices.ContainsFunc(slices.Collect(maps.Keys(response)), speaksToCDN) {
		return false
	}
	if expires := response.Get("Expires"); control == "" && expires != "" {
		at, _ := http.ParseTime(expires) // One that is no date, such as 0, has passed.
		return !at.After(time.Now())
	}
	directives := strings.Split(control, ",")
	return slices.Contains(directives, "no-cache") || slices.Contains(directives, "max-age=0")
}

// mayBeShared reports whether a cache that serves other users might keep a response.
func mayBeShared(method string, response http.Header) bool {
	for name := range response {
		if speaksToCDN(name) {
			return true
		}
	}
	control := cacheControl(response)
	directives := strings.Split(control, ",")
	switch {
	case slices.Contains(directives, "public") || strings.Contains(control, "s-maxage"):
		return true
	case slices.Contains(directives, "private") || slices.Contains(directives, "no-store"):
		return false
	}
	return isRead(method) || control != "" || response.Get("Expires") != ""
}

func (w *tokenWriter) WriteHeader(status int) {
	// After an informational status the handler may still commit.
	if status >= http.StatusOK || status == http.StatusSwitchingProtocols {
		w.stamp()
	}
	if redirects(status) && w.request.Header.Get(locationHeader) != "" {
		if header := w.Header(); header.Get("Location") != "" {
			header.Set(locationHeader, relative(header.Get("Location"), w.request))
			header.Del("Location")
			header.Set("Cache-Control", "no-store") // other callers could not follow it
		}
	}
	w.ResponseWriter.WriteHeader(w.statusFor(status))
}

// relative leaves a request's own origin out of a URL. That may be the address behind a proxy, which corrects only Location.
func relative(location string, r *http.Request) string {
	origin := "http://" + r.Host
	if r.TLS != nil {
		origin = "https://" + r.Host
	}
	// A browser would take what follows a second slash of either kind, or a tab, for a host.
	if path, own := strings.CutPrefix(location, origin+"/"); own && strings.IndexAny(path, "/\\\t") != 0 {
		return "/" + path
	}
	return location
}

func redirects(status int) bool {
	return slices.Contains([]int{
		http.StatusMovedPermanently, http.StatusFound, http.StatusSeeOther, http.StatusTemporaryRedirect, http.StatusPermanentRedirect,
	}, status)
}

func (w *tokenWriter) Write(p []byte) (int, error) {
	w.stamp()
	return w.ResponseWriter.Write(p)
}

func (w *tokenWriter) Flush() {
	w.stamp()
	_ = http.NewResponseController(w.ResponseWriter).Flush()
}

// Hijack is here because WebSocket libraries ask for it by type assertion.
func (w *tokenWriter) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	w.stamp()
	return http.NewResponseController(w.ResponseWriter).Hijack()
}

// Unwrap lets http.ResponseController reach the rest of the writer's abilities.
func (w *tokenWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
