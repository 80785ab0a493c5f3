package web

import (
	"cmp"
	"net/http"
	"strings"
	"time"

	"github.com/freshet/freshet/internal/model/token"
)

// scope is where a browser keeps a cookie. The zero scope is the host's own cookies in the main jar.
//
// If the middleware cannot tell which scopes a browser takes, it sets positions in the narrowest, which is surest.
// The widest is then told to read strictly, as other hosts are.
type scope struct {
	domain      string
	partitioned bool
}

// scopes returns those of the response's positions.
func (w *tokenWriter) scopes() (all []scope) {
	for _, domain := range w.domains {
		all = append(all, scope{domain, w.partitions()})
	}
	return all
}

// jarsOf returns whether each copy of a token's cookie is partitioned. One that the request lacks is from an overlapping response.
func (w *tokenWriter) jarsOf(name string) (partitioned []bool) {
	_, brought := w.cookies[name]
	if !brought {
		return []bool{w.partitions()}
	}
	if len(w.request.CookiesNamed(name)) > 0 {
		partitioned = append(partitioned, false)
	}
	if len(w.request.CookiesNamed(name+partitionedSuffix)) > 0 {
		partitioned = append(partitioned, true)
	}
	return partitioned
}

func (w *tokenWriter) setCookie(name, value string, life time.Duration) {
	if len(value) > maxPlainBytes || len(w.session.Token()) > 2*maxPlainBytes {
		value = token.Pack(value)
	}
	for _, in := range w.scopes() {
		w.setCookieIn(in, name, value, life)
	}
}

func (w *tokenWriter) setCookieIn(in scope, name, value string, life time.Duration) {
	cookie := w.newCookie(in, name)
	cookie.Value, cookie.MaxAge, cookie.HttpOnly = value, int(life.Seconds()), true
	cookie.SameSite = cmp.Or(cookie.SameSite, http.SameSiteLaxMode)
	http.SetCookie(w, cookie)
}

// newCookie also comes with another site's POST, as after a payment. Browsers allow that only over HTTPS.
func (w *tokenWriter) newCookie(in scope, name string) *http.Cookie {
	if in.partitioned && strings.HasPrefix(name, cookiePrefix) {
		name += partitionedSuffix
	}
	cookie := &http.Cookie{Name: name, Path: "/", Domain: in.domain, Partitioned: in.partitioned}
	if isSecure(w.request) {
		cookie.Secure, cookie.SameSite = true, http.SameSiteNoneMode
	}
	return cookie
}
