package web

import (
	"cmp"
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
	// cookiePrefix begins the names of cookies that hold a token, and ownPrefix those of the middleware's others.
	cookiePrefix, ownPrefix = "freshet-", "freshet_"
	// browserCookie has a random name for the browser, and no position.
	browserCookie = "freshet_browser"
	// recentCookie has the part of a direct read, for the staleness bound and a second to spare.
	recentCookie, recentLife = cookiePrefix + "recent", 3 * time.Second
	// cookieLife is the most that browsers allow. Until a read has shed a write from the token, that is
	// the only record by which the user can be told of its loss.
	cookieLife = 400 * 24 * time.Hour
	// Removals past these sizes are left to later responses. Nginx passes on none with over 4 KB of headers, so then no cookie would ever go.
	maxRemovalBytes, maxSetCookieBytes, setCookieBytes = 1400, 3500, len("Set-Cookie: \r\n")
	// maxOutdated is how many positions that the session has done with may stay beside others.
	maxOutdated = 56
	maxPassed   = 8
	// A value is packed if it has over maxPlainBytes, or the whole token twice that. Short values stay readable, since they crowd no header.
	maxPlainBytes = 1 << 10
	// maxCookies is more than a browser keeps, and bounds the work of unpacking.
	maxCookies = 400
)

// takeCookies adds the request's cookies to the session, which reads strictly if they may not be all.
func (w *tokenWriter) takeCookies() {
	r := w.request
	w.cookies, w.jar, w.domains, w.news = map[string]string{}, jarUseOf(r), cookieDomains(r, w.cookieDomain), newsFromElsewhere(r)
	for i, cookie := range r.Cookies() {
		if !strings.HasPrefix(cookie.Name, cookiePrefix) {
			continue
		}
		if i < maxCookies {
			cookie.Value = token.Unpack(cookie.Value, maxCookieBytes)
		}
		name := strings.TrimSuffix(cookie.Name, partitionedSuffix)
		w.cookies[name] = token.Merge(w.cookies[name], cookie.Value)
		// A malformed token covers no write, and its cookie goes with the others.
		_ = w.session.Add(cookie.Value)
	}
	_, scripted := r.Header[TokenHeader]
	switch {
	case w.news != "":
		w.session.readStrictly()
	case w.jar == jarInDoubt && !scripted:
		// The browser's next request is judged by itself, so this part counts as saved.
		w.cookies[recentCookie] = w.session.readStrictly()
	}
}

// keepsCookies reports whether a caller shows that it does, or is a browser.
func keepsCookies(r *http.Request) bool {
	return strings.Contains(r.Header.Get("Cookie"), cookiePrefix) || namesBrowser(r)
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
	greets := w.mayGreet()
	if greets {
		w.setCookieIn(scope{}, jarCookie, "1", cookieLife)
	}
	widest := scope{domain: w.domains[len(w.domains)-1]}
	if greets || token.Without(text, (*token.Part).OfDirectRead) != "" {
		w.offerDomain(text)
	}
	outdated := maps.Clone(w.cookies)
	delete(outdated, recentCookie) // That one only expires, since a later response may have renewed it.
	var positions, reports []string
	reporting := false
	for _, part := range parts {
		spelled := partText(part)
		switch {
		case part.IsNote():
			name := noteCookie(part)
			if delete(outdated, name); w.cookies[name] != spelled {
				w.setCookie(name, spelled, token.ReportLife)
			}
			if part.IsReport() {
				reports, reporting = append(reports, name), reporting || w.cookies[name] == ""
			}
		case !part.OfDirectRead():
			positions = append(positions, spelled)
		case w.cookies[recentCookie] != spelled:
			w.setCookie(recentCookie, token.AfterDirectRead(text, time.Now()), recentLife)
		}
	}

	// What the request had is saved apart from what is new, so that overlapping responses save it alike.
	carried := stillCurrent(outdated, positions)
	moved := carried
	if !reporting { // Otherwise an outdated position could be reported next.
		moved = spare(outdated, carried)
	}
	var next batch
	if w.news != "" {
		for _, domain := range w.domains {
			w.setCookieIn(scope{domain: domain}, heardCookie, w.news, elsewhereLife)
		}
	}
	unsaved := except(positions, carried)
	if len(unsaved) > 0 {
		if len(w.request.CookiesNamed(browserCookie)) == 0 {
			w.setCookie(browserCookie, newBrowserName(), cookieLife)
		}
		if len(except(unsaved, w.brought())) > 0 {
			w.tellOtherHosts()
			if !slices.Contains(w.scopes(), widest) {
				w.tell(widest, elsewherePrefix)
			}
		}
		// A pile from before a loss was reported could bring that back.
		next = piles.of(w.visit, strings.Join(reports, ",")).add(strings.Join(unsaved, ","), w.cookies)
	}
	cookies := (&batch{text: strings.Join(moved, ",")}).cookies()
	maps.Copy(cookies, next.cookies())
	for name, value := range cookies {
		w.setCookie(name, value, cookieLife)
	}
	removals := except(slices.Concat(next.replaces, slices.Collect(maps.Keys(outdated))), slices.Collect(maps.Keys(cookies)))
	w.removeCookies(removals)
}

// brought returns the parts that the handler got, as cookies spell them.
func (w *tokenWriter) brought() []string {
	return strings.Split(token.WithoutKeys(w.received.header), ",")
}

// removeCookies also removes the host's own of those names, which it has if they were set before Options.CookieDomain was.
func (w *tokenWriter) removeCookies(names []string) {
	room := maxSetCookieBytes
	for _, line := range w.Header().Values("Set-Cookie") {
		room -= len(line) + setCookieBytes
	}
	room = min(room, maxRemovalBytes)
	for _, name := range names {
		for _, partitioned := range w.jarsOf(name) {
			for _, domain := range slices.Compact([]string{"", w.cookieDomain}) {
				cookie := w.newCookie(scope{domain, partitioned}, name)
				cookie.MaxAge = -1
				http.SetCookie(w, cookie)
				room -= len(cookie.String()) + setCookieBytes
			}
		}
		if room <= 0 {
			return
		}
	}
}

// stillCurrent returns the highest positions of reads in some cookies, less those that the session has shed. If
// it has passed many, it leaves those out too, or the response could be too long.
func stillCurrent(cookies map[string]string, positions []string) []string {
	var had string
	for _, value := range cookies {
		if joined, err := token.Join(had, value); err == nil {
			had = joined
		}
	}
	held, _ := token.Parse(nil, []byte(strings.Join(positions, ","))) // A session's own token is well formed.
	had = token.Without(had, func(old *token.Part) bool {
		return !onlySeen(partText(*old)) || !slices.ContainsFunc(held, func(now token.Part) bool {
			return now.Shard == old.Shard && now.Position.LSN >= old.Position.LSN && len(token.Compact([]token.Part{now, *old})) == 1
		})
	})
	current := strings.FieldsFunc(had, func(r rune) bool { return r == ',' })
	if passed := except(current, positions); len(passed) > maxPassed {
		return except(current, passed)
	}
	return current
}

// spare takes the cookies that are worth keeping out of a set, and returns the positions that those lack.
// To replace a cookie as soon as one of its positions is outdated would have each process repeat the others.
func spare(cookies map[string]string, positions []string) (unsaved []string) {
	reliable := positions
	waste := map[string]float64{}
	for name, value := range cookies {
		saved := strings.Split(value, ",")
		waste[name] = float64(len(except(saved, reliable))) / float64(len(saved))
	}
	var kept, removed []string
	allowed := maxOutdated
	for _, name := range slices.SortedFunc(maps.Keys(cookies), func(a, b string) int { return cmp.Or(cmp.Compare(waste[a], waste[b]), cmp.Compare(a, b)) }) {
		saved := strings.Split(cookies[name], ",")
		if outdated := except(saved, reliable); len(outdated) < len(saved) && len(outdated) <= allowed && onlySeen(cookies[name]) {
			allowed, kept, reliable = allowed-len(outdated), append(kept, saved...), except(reliable, saved)
			delete(cookies, name)
		} else {
			removed = append(removed, saved...)
		}
	}
	// If two cookies have a position, an overlapping response may remove the one that this keeps.
	return except(positions, except(kept, removed))
}

// onlySeen reports whether a response can rely on a cookie that another may remove. It cannot on a
// position that a node may lower, such as a writer's: see token.Session.
func onlySeen(text string) bool {
	parts, err := token.Parse(nil, []byte(text))
	return err == nil && !slices.ContainsFunc(parts, func(part token.Part) bool { return part.Exact || part.Open() || part.Incarnation == 0 })
}

func except(all, some []string) []string {
	some = slices.Sorted(slices.Values(some))
	return slices.DeleteFunc(slices.Clone(all), func(s string) bool {
		_, found := slices.BinarySearch(some, s)
		return found
	})
}
