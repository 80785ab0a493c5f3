package web

import (
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"
)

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

func forbidStoring(response http.Header) {
	maps.DeleteFunc(response, func(name string, _ []string) bool { return speaksToCDN(name) })
	response.Set("Cache-Control", "no-store")
}
