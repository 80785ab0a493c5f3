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

// Positions are for one host by default. The domain's other hosts hear only that there is a new one, and then read strictly for a while.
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
	if len(told) == 0 || hasCookie(r, heardCookie, news) {
		return ""
	}
	return news
}

// readStrictly makes a session's next reads reflect whatever it may have written or seen, and returns the part that does so.
func (s *Session) readStrictly() string {
	s.Noting.Note(s.Tokens)
	part := token.AfterDirectRead(s.Token(), time.Now())
	_ = s.Add(part) // A session that is too long for it fails its reads.
	return part
}

func hasCookie(r *http.Request, name, value string) bool {
	return slices.ContainsFunc(r.CookiesNamed(name), func(c *http.Cookie) bool { return c.Value == value })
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
	labels := strings.Split(cmp.Or(hosts...), ".")
	for count := 2; count <= min(len(labels), mostLabels); count++ {
		domain := strings.Join(labels[len(labels)-count:], ".")
		if (&http.Cookie{Name: elsewherePrefix, Domain: domain}).Valid() == nil {
			w.tell(scope{domain: domain}, elsewhereCookie(w.request))
		}
	}
}

// tell makes the next request of each host in a scope read strictly, except that of a host whose cookie it names.
func (w *tokenWriter) tell(in scope, name string) {
	w.setCookieIn(in, name, rand.Text()[:8], elsewhereLife)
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
