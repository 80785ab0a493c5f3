package freshet

import (
	"net/http"
	"slices"
	"strings"
)

// A browser drops a cookie for a domain that its host is not in. One service may answer for such hosts too, and a proxy may hide which was asked.
// So a browser shows by domainCookie that it takes those of Options.CookieDomain.
const domainCookie = "freshet_domain"

// cookieDomains returns the domains for which a response sets each cookie. The empty one is the host's own.
func cookieDomains(r *http.Request, domain string) []string {
	switch {
	case domain == "", takesDomain(r, domain), strings.HasSuffix("."+ownHost(r), "."+strings.ToLower(strings.TrimPrefix(domain, "."))):
		return []string{domain}
	case len(r.CookiesNamed(browserCookie)) > 0:
		return []string{""} // It was offered both.
	}
	return []string{"", domain}
}

// takesDomain goes by the cookie's value, since another service may have set one for a wider domain.
func takesDomain(r *http.Request, domain string) bool {
	return slices.ContainsFunc(r.CookiesNamed(domainCookie), func(c *http.Cookie) bool { return c.Value == digest(domain) })
}

func (w *tokenWriter) offerDomain() {
	if domain := w.session.client.cookieDomain; domain != "" && !takesDomain(w.request, domain) {
		w.setCookieFor([]string{domain}, domainCookie, digest(domain), cookieLife)
	}
}
