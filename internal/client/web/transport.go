package web

import (
	"cmp"
	"fmt"
	"maps"
	"net/http"
	"strings"

	"github.com/freshet/freshet/internal/model/token"
)

// Transport carries a session to services behind Middleware.
type Transport struct {
	// Base makes the requests, or else http.DefaultTransport.
	Base http.RoundTripper
	// Session may be nil. Then only a request's redirects get tokens.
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
	base, session := t.Base, t.Session
	if base == nil {
		base = http.DefaultTransport
	}
	if redirect := request.Response; session == nil && redirect == nil {
		return base.RoundTrip(request)
	} else if session == nil {
		session = cmp.Or(hop.session, &Session{Tokens: new(token.Session)})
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
	sent := session.Tokens.Carry()
	request.Header.Set(TokenHeader, sent.Text)
	response, err := base.RoundTrip(request)
	if err == nil {
		// The request has had its effect, and a malformed token covers no write.
		_ = session.merge(carried{sent.Text, sent}, cmp.Or(request.Method, http.MethodGet), response.Header)
	}
	return response, err
}
