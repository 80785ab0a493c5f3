package web

import (
	"net/http"
	"slices"
	"strings"
	"time"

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
	switch {
	case domain == "", hasMark(r, domain, domainMark), strings.HasSuffix("."+ownHost(r), "."+domain):
		return []string{domain}
	case hasMark(r, domain, hostMark):
		return []string{""}
	}
	return []string{"", domain}
}

// markCookie has a name for each domain, since a browser's services may have several.
func markCookie(domain string) string { return markPrefix + digest(domain) }

func hasMark(r *http.Request, domain, mark string) bool {
	return slices.ContainsFunc(r.CookiesNamed(markCookie(domain)), func(c *http.Cookie) bool { return c.Value == mark })
}

// offerDomain sets the marks, and leaves a long token to the domain. The host then gets only a cookie to read strictly by.
func (w *tokenWriter) offerDomain(text string) {
	domain, host := w.cookieDomain, []string{""}
	if domain == "" || text == "" || hasMark(w.request, domain, domainMark) {
		return
	}
	if len(w.domains) > 1 {
		w.setCookieFor(host, markCookie(domain), hostMark, cookieLife)
		if len(token.WithoutKeys(text)) > maxDoubledBytes {
			w.domains = []string{domain}
			w.setCookieFor(host, recentCookie, token.AfterDirectRead(text, time.Now()), recentLife)
		}
	}
	w.setCookieFor([]string{domain}, markCookie(domain), domainMark, cookieLife)
}
