package freshet

import (
	"cmp"
	"fmt"
	"maps"
	"net/http"
	"strings"
)

// Transport is an http.RoundTripper that carries a session to services behind Client.Middleware.
// It sends the session's token with each request and merges the response's token into the session,
// so requests may overlap.
//
// Tokens name keys, so use it only for your own services. A redirect to another host gets none.
type Transport struct {
	// Base makes the requests. The default is http.DefaultTransport.
	Base http.RoundTripper
	// Session is for requests whose context carries none. A program that has no Client can use
	// new(Session). A request with no session at all is passed on as it is, and only its redirects get tokens.
	Session *Session
}

// RoundTrip implements http.RoundTripper.
func (t *Transport) RoundTrip(request *http.Request) (*http.Response, error) {
	hop := hopOf(request)
	response, err := t.carry(request, &hop)
	if err == nil {
		hop.note(request, response)
	}
	return response, err
}

func (t *Transport) carry(request *http.Request, hop *hop) (*http.Response, error) {
	base, session := t.Base, cmp.Or(SessionFrom(request.Context()), t.Session)
	if base == nil {
		base = http.DefaultTransport
	}
	if redirect := request.Response; session == nil && redirect == nil {
		return base.RoundTrip(request)
	} else if session == nil {
		session = cmp.Or(hop.session, new(Session))
		hop.session = session
		_ = session.Add(headerToken(redirect.Header)) // A malformed token covers no write.
	}
	request = request.Clone(request.Context())
	if request.Header == nil {
		request.Header = http.Header{}
	}
	if hop.away {
		// Package http copies the first request's headers to each redirect, however they are spelled.
		maps.DeleteFunc(request.Header, func(name string, _ []string) bool { return strings.EqualFold(name, TokenHeader) })
		response, err := base.RoundTrip(request)
		if err == nil {
			_ = session.addStrangers(response.Header) // the write may have been made there
		}
		return response, err
	}
	if err := session.Add(headerToken(request.Header)); err != nil {
		if request.Body != nil {
			_ = request.Body.Close()
		}
		return nil, fmt.Errorf("the request's %s header: %w", TokenHeader, err)
	}
	sent := session.tokens().Carry()
	request.Header.Set(TokenHeader, sent.Text)
	response, err := base.RoundTrip(request)
	if err == nil {
		// The request has had its effect, and a malformed token covers no write.
		_ = session.merge(carried{sent.Text, sent}, cmp.Or(request.Method, http.MethodGet), response.Header)
	}
	return response, err
}
