package web

import (
	"cmp"
	"crypto/rand"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/freshet/freshet/internal/model/token"
)

// A browser does not always bring its session: positions are for one host, and another site's request may come with no cookies.
// Such a session reads strictly for a while, which needs no position.
const (
	// elsewherePrefix begins the cookies that tell a domain's other hosts of a new position, by a new random value. They last as long as a replica may lag.
	elsewherePrefix, elsewhereLife = "freshet_elsewhere", time.Hour
	// heardCookie has a digest of the last that a host has acted on.
	heardCookie = "freshet_heard"
	// mostLabels is the longest domain that may be a host's widest, as example.co.uk has three.
	mostLabels = 4
)

// newsFromElsewhere returns a digest of the other hosts' cookies, unless this host has acted on just those.
func newsFromElsewhere(r *http.Request) string {
	var told []string
	own := elsewhereCookie(r)
	for _, c := range r.Cookies() {
		if c.Name == elsewherePrefix || strings.HasPrefix(c.Name, elsewherePrefix) && c.Name != own {
			told = append(told, c.Value)
		}
	}
	slices.Sort(told)
	news := digest(strings.Join(told, ","))
	if heard, err := r.Cookie(heardCookie); len(told) == 0 || err == nil && heard.Value == news {
		return ""
	}
	return news
}

// mayLackCookies reports whether a request is another origin's, with which a browser may have sent none.
func mayLackCookies(r *http.Request) bool {
	if _, scripted := r.Header[TokenHeader]; scripted || len(r.CookiesNamed(browserCookie)) > 0 {
		return false
	}
	// A link that the user follows brings all cookies. Over plain HTTP only Origin says where another request is from.
	if site := r.Header.Get("Sec-Fetch-Site"); site == "same-site" {
		return r.Header.Get("Sec-Fetch-Mode") == "cors" && r.Header.Get("Cookie") == "" // By default a script sends none to another origin.
	} else if site != "" {
		return site == "cross-site" && (!isRead(r.Method) || r.Header.Get("Sec-Fetch-Dest") != "document")
	}
	origin := r.Header.Get("Origin")
	return origin != "" && hostIn(origin) != ownHost(r)
}

// readStrictly makes a session's next reads reflect whatever it may have written or seen.
func (s *Session) readStrictly() {
	s.Noting.Note(s.Tokens)
	_ = s.Add(token.AfterDirectRead(s.Token(), time.Now())) // One that is too long for it fails its reads.
}

// elsewhereCookie names a host's, so that the host can pass over its own. If nothing tells it from the others, none passes over it.
func elsewhereCookie(r *http.Request) string {
	host := ownHost(r)
	if !inDomain(host) {
		browser, err := r.Cookie(browserCookie)
		if err != nil || isNewName(browser.Value) {
			return elsewherePrefix
		}
		host = browser.Value
	}
	return elsewherePrefix + "_" + digest(host)
}

func inDomain(host string) bool { return strings.Contains(host, ".") && net.ParseIP(host) == nil }

// tellOtherHosts offers its cookie to each domain that may be the site's. A browser refuses a public suffix, and any that its host is not in.
func (w *tokenWriter) tellOtherHosts() {
	if w.domains[0] != "" {
		return
	}
	// A proxy may have put the process's address in Host.
	header := w.request.Header
	hosts := slices.DeleteFunc([]string{ownHost(w.request), hostIn(header.Get("Origin")), hostIn(header.Get("Referer"))}, func(host string) bool {
		return !inDomain(host)
	})
	labels, value := strings.Split(cmp.Or(hosts...), "."), rand.Text()[:8]
	for count := 2; count <= min(len(labels), mostLabels); count++ {
		cookie := w.newCookie(elsewhereCookie(w.request))
		cookie.Domain, cookie.MaxAge, cookie.HttpOnly = strings.Join(labels[len(labels)-count:], "."), int(elsewhereLife.Seconds()), true
		if cookie.Value = value; cookie.Valid() == nil {
			http.SetCookie(w, cookie)
		}
	}
}

func ownHost(r *http.Request) string {
	forwarded, _, _ := strings.Cut(r.Header.Get("X-Forwarded-Host"), ",")
	return hostIn("//" + cmp.Or(forwarded, r.Host))
}

func hostIn(address string) string {
	parsed, err := url.Parse(address)
	if err != nil {
		return ""
	}
	return strings.ToLower(parsed.Hostname())
}
