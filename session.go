package freshet

import (
	"context"
	"fmt"

	"github.com/freshet/freshet/internal/client/dispatch"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/read"
	"github.com/freshet/freshet/internal/model/token"
)

// Session is one user's line of writes and reads. Its reads reflect its writes, and its reads of
// a key never go backwards. It is safe for concurrent use, takes 32 bytes plus its token, and
// needs no closing.
type Session struct {
	client *Client
	state  token.Session
}

// NewSession starts a session.
func (c *Client) NewSession() *Session { return &Session{client: c} }

// ResumeSession continues the session whose Token this is, from any process.
func (c *Client) ResumeSession(token string) (*Session, error) {
	s := c.NewSession()
	if err := s.Add(token); err != nil {
		return nil, err
	}
	return s, nil
}

// On returns the same session for another client's store. The two have one token, and each reads through its own client.
func (s *Session) On(client *Client) *Session {
	if s.client == client {
		return s
	}
	return s.through(*client, s.client != nil && s.client.causal)
}

// through returns the same session with a client of its own.
func (s *Session) through(client Client, causal bool) *Session {
	client.shared, client.causal = s.tokens(), causal
	return &Session{client: &client}
}

func (s *Session) tokens() *token.Session {
	if s.client != nil && s.client.shared != nil {
		return s.client.shared
	}
	return &s.state
}

func (s *Session) noting() *token.Noting {
	if s.client == nil {
		return nil
	}
	return s.client.noting
}

func (s *Session) split(shard keyspace.Shard) bool {
	return s.client != nil && s.client.dispatcher != nil && s.client.dispatcher.Split(shard)
}

func (s *Session) primaries(shard keyspace.Shard) []token.Primary {
	if s.client == nil || s.client.dispatcher == nil {
		return nil
	}
	return s.client.dispatcher.Primaries(shard)
}

// Token returns all that the session has to remember, as ASCII text that is safe in an HTTP
// header. Each read drops what is old enough for every read to reflect, so it can become empty.
func (s *Session) Token() string { return s.tokens().Text() }

// Add makes the session cover another token as well, such as a ticket from freshet.ticket(...), once its transaction has committed.
// If the token is malformed it returns ErrInvalid and changes nothing.
func (s *Session) Add(token string) error {
	if err := s.tokens().Add(token); err != nil {
		return fmt.Errorf("freshet: add to session: %w: %w", ErrInvalid, err)
	}
	return nil
}

// Get is Client.Get with the session's guarantees.
func (s *Session) Get(ctx context.Context, key string) (Row, error) {
	return s.client.get(ctx, s.request(read.Session), key)
}

// GetStrict is Client.GetStrict with the session's guarantees.
func (s *Session) GetStrict(ctx context.Context, key string) (Row, error) {
	return s.client.get(ctx, s.request(read.Strict), key)
}

// GetMany is Client.GetMany with the session's guarantees.
func (s *Session) GetMany(ctx context.Context, keys []string) []Result {
	return s.client.getMany(ctx, s.request(read.Session), keys)
}

// GetAsync is Client.GetAsync with the session's guarantees.
func (s *Session) GetAsync(ctx context.Context, key string, done Callback) {
	s.client.getAsync(ctx, s.request(read.Session), key, done)
}

// GetManyAsync is Client.GetManyAsync with the session's guarantees.
func (s *Session) GetManyAsync(ctx context.Context, keys []string, each ManyCallback) {
	s.client.getManyAsync(ctx, s.request(read.Session), keys, each)
}

func (s *Session) request(mode read.Mode) dispatch.Request {
	s.noting().Note(s.tokens())
	if mode == read.Session && s.client.causal {
		mode = read.Causal
	}
	return dispatch.Request{Mode: mode, Session: s.tokens()}
}
