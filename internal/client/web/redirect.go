package web

import (
	"context"
	"net/http"
	"net/url"
	"slices"
	"strings"
)

// hop is a request's place in a chain of redirects.
type hop struct {
	// service has the hosts by which the first request was known.
	service []string
	// away says that this one is for another host.
	away bool
	// session carries tokens along a chain whose first request had no session.
	session *Session
}

type hopKey struct{}

// hopOf goes by where each redirect points. A request's URL would not do, since a balancer or a sidecar may have changed it.
func hopOf(request *http.Request) hop {
	redirect := request.Response
	if redirect == nil {
		return hop{service: []string{hostOf(request.URL), hostOf(&url.URL{Scheme: request.URL.Scheme, Host: request.Host})}}
	}
	location := redirect.Header.Get("Location")
	to, err := url.Parse(location)
	if err != nil || location == "" || redirect.Request == nil {
		return hop{away: true}
	}
	last, noted := redirect.Request.Context().Value(hopKey{}).(hop)
	if !noted {
		last = hopOf(redirect.Request)
	}
	if to.IsAbs() || to.Host != "" {
		last.away = to.Host == "" || !slices.Contains(last.service, hostOf(to))
	}
	return last
}

// note leaves the hop where hopOf will find it, if the response is a redirect.
func (h hop) note(request *http.Request, response *http.Response) {
	if !redirects(response.StatusCode) {
		return
	}
	sent := request
	if response.Request != nil {
		sent = response.Request
	}
	if request.Response == nil {
		h.service = append(h.service, hostOf(sent.URL))
	}
	response.Request = sent.WithContext(context.WithValue(sent.Context(), hopKey{}, h))
}

var defaultPorts = map[string]string{"http": ":80", "https": ":443"}

func hostOf(u *url.URL) string {
	return strings.TrimSuffix(strings.ToLower(u.Host), defaultPorts[u.Scheme])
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
