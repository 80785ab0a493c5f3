package web

import (
	"cmp"
	"net/http"
	"strings"

	"github.com/freshet/freshet/internal/model/token"
)

// A browser drops a cookie for a domain that its host is not in. One service may answer for such hosts too, and a proxy may hide which was asked.
// So a browser is offered a mark for Options.CookieDomain and one for its host, and shows which it takes.
const (
	markPrefix           = "freshet_domain_"
	domainMark, hostMark = "domain", "host"
	// maxDoubledBytes is the longest token that is set for both until then. More could outgrow a proxy's limit, and so never get through.
	maxDoubledBytes = 640
)

// cookieDomains returns the domains for which a response sets each cookie. The empty one is the host's own.
func cookieDomains(r *http.Request, domain string) []string {
	within := func(host string) bool { return strings.HasSuffix("."+host, "."+domain) }
	switch {
	case domain == "", hasCookie(r, markCookie(domain), domainMark), within(ownHost(r)), within(hostOfOwnPage(r)):
		return []string{domain}
	case hasCookie(r, markCookie(domain), hostMark):
		return []string{""}
	}
	return []string{"", domain}
}

// hostOfOwnPage returns the host that a browser has asked, if it says that a page of that host made the request.
func hostOfOwnPage(r *http.Request) string {
	if r.Header.Get("Sec-Fetch-Site") != "same-origin" {
		return ""
	}
	return cmp.Or(hostIn(r.Header.Get("Origin")), hostIn(r.Header.Get("Referer")))
}

// markCookie has a name for each domain, since a browser's services may have several.
func markCookie(domain string) string { return markPrefix + digest(domain) }

// offerDomain sets the marks. Until they come back, it leaves a long token to the host, which always takes it.
func (w *tokenWriter) offerDomain(text string) {
	domain, mark := w.cookieDomain, markCookie(w.cookieDomain)
	if domain == "" || hasCookie(w.request, mark, domainMark) {
		return
	}
	if len(w.domains) > 1 {
		w.setCookieIn(scope{partitioned: w.partitions()}, mark, hostMark, cookieLife)
		if len(token.WithoutKeys(text)) > maxDoubledBytes {
			w.domains = []string{""}
		}
	}
	w.setCookieIn(scope{domain, w.partitions()}, mark, domainMark, cookieLife)
}
