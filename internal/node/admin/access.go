package admin

import (
	"net/http"
	"net/url"
	"strings"

	"github.com/freshet/freshet/internal/config"
)

func (s *Server) require(needed config.Rights, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		auth := s.options.Config.Load().Auth
		switch held := auth.Grants(shown(r)); {
		case auth.Off() && !config.IsLoopback((&url.URL{Host: r.Host}).Hostname()):
			// A site that points its own name at 127.0.0.1 is same-origin to the browser.
			refuse(w, http.StatusForbidden, "without auth, this node answers only to localhost or a loopback address")
		case held.Has(needed):
			next.ServeHTTP(w, r)
		case !held.Has(config.MayWatch):
			w.Header().Set("WWW-Authenticate", `Basic realm="Freshet"`)
			refuse(w, http.StatusUnauthorized, "give the metrics, read or admin secret, as a bearer token or as the password of any user name")
		case needed == config.MayExplain:
			refuse(w, http.StatusForbidden, "this needs the read or admin secret")
		default:
			refuse(w, http.StatusForbidden, "this needs the admin secret")
		}
	})
}

// shown returns the secret in a request: a bearer token, or the password of any user name.
func shown(r *http.Request) string {
	if scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " "); strings.EqualFold(scheme, "Bearer") {
		return token
	}
	_, password, _ := r.BasicAuth()
	return password
}

func secureHeaders(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'")
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Cache-Control", "no-store")
		next.ServeHTTP(w, r)
	})
}
