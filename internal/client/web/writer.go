package web

import (
	"bufio"
	"net"
	"net/http"
	"slices"
	"strings"
)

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
