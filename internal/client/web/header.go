package web

import (
	"hash/fnv"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/freshet/freshet/internal/model/token"
)

// TokenHeader carries a session's token in HTTP requests and responses.
const TokenHeader = "Freshet-Token"

// replacesHeader is in a response whose token continues that of the request, and holds its digest.
const replacesHeader = "Freshet-Token-Replaces"

// locationHeader is in a request whose caller follows redirects itself, and then takes the place of Location.
// A script cannot otherwise see a redirect, or the token in it.
const locationHeader = "Freshet-Location"

// headerToken returns the token of a request or a response.
func headerToken(header http.Header) string {
	return normalize(strings.Join(header.Values(TokenHeader), ","))
}

// normalize drops empty parts, and the spaces with which a proxy may join repeated headers.
func normalize(text string) string {
	return strings.Join(strings.FieldsFunc(text, func(r rune) bool { return r == ',' || r == ' ' }), ",")
}

// addLong is Add for a caller that only joins tokens, and so may outgrow their limit.
func (s *Session) addLong(text string) error {
	for _, piece := range token.Split(text, token.MaxBytes) {
		if err := s.Add(piece); err != nil {
			return err
		}
	}
	return nil
}

// digest names a token in replacesHeader.
func digest(token string) string {
	hash := fnv.New64a()
	_, _ = io.WriteString(hash, token)
	return strconv.FormatUint(hash.Sum64(), 16)
}

// carried is the token in a request's header, and what of the session the response may replace.
type carried struct {
	header string
	sent   token.Sent
}

// carry notes that a request leaves with a token. Its response may replace the session's tokens
// only if those are all in the request.
func (s *Session) carry(header string) carried {
	sent := s.Tokens.Carry()
	if short, _ := token.Join(normalize(header)); sent.Text != header && sent.Text != short {
		sent = token.Sent{}
	}
	return carried{header, sent}
}

// merge takes in the token of a response. The session forgets what the response leaves out only
// if the server says that it started from the request's token.
func (s *Session) merge(request carried, method string, response http.Header) error {
	next := headerToken(response)
	if _, err := token.Join(next); err != nil {
		return err
	}
	if _, present := response[TokenHeader]; present && response.Get(replacesHeader) == digest(request.header) {
		s.Tokens.Return(request.sent, next)
		return nil
	}
	if isShortened(response) {
		// It has only its additions, and still relies on the request's parts.
		s.Tokens.Return(token.Sent{}, token.Merge(normalize(request.header), next))
		return nil
	}
	if replaces := response.Get(replacesHeader); isRead(method) && replaces != "" && replaces != digest("") {
		// It continues another token, so a cache has kept it. That user's losses are not this one's.
		// Or a gateway passes it on, whose Transport has taken its parts already.
		held := s.Token()
		return s.Add(token.Opened(token.Without(next, func(part *token.Part) bool { return part.IsNote() || token.Merge(held, partText(*part)) == held })))
	}
	return s.addStrangers(response)
}

// isShortened reports whether a response has only what it adds to its request's token. An empty replacesHeader says so, which
// a proxy may drop. That matters only if the response had no room to repeat what it relies on, and it then asks for strict reads.
func isShortened(response http.Header) bool {
	if replaces, present := response[replacesHeader]; present {
		return slices.Equal(replaces, []string{""})
	}
	parts, _ := token.Parse(nil, []byte(headerToken(response))) // A malformed token asks for nothing.
	return slices.ContainsFunc(parts, func(part token.Part) bool { return part.OfDirectRead() })
}

func isRead(method string) bool {
	return method == http.MethodGet || method == http.MethodHead
}

// addStrangers takes the token of a response that may be a cache's. Its notes would be of another user's reads.
func (s *Session) addStrangers(response http.Header) error {
	if response.Get(replacesHeader) == "" {
		return s.Add(headerToken(response)) // A handler has set it.
	}
	return s.Add(token.Without(headerToken(response), (*token.Part).IsNote))
}
