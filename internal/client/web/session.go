// Package web carries a session over HTTP, in a header or in cookies. It is the inside of the root
// package's Middleware, CookieMiddleware and Transport.
//
// Requests may overlap, and their responses may arrive in any order. So a response takes from its
// caller only what its own request brought, and adds the rest.
package web

import (
	"fmt"

	"github.com/freshet/freshet/internal/client/dispatch"
	"github.com/freshet/freshet/internal/model/token"
)

// Session is what HTTP needs of the root package's Session.
type Session struct {
	Tokens *token.Session
	// Noting is nil for a session that has no client.
	Noting *token.Noting
}

// Token returns all that the session has to remember.
func (s *Session) Token() string { return s.Tokens.Text() }

// Add makes the session cover another token as well. A malformed token changes nothing.
func (s *Session) Add(token string) error {
	if err := s.Tokens.Add(token); err != nil {
		return fmt.Errorf("freshet: add to session: %w: %w", dispatch.ErrInvalid, err)
	}
	return nil
}
