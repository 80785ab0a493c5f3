package freshet

import (
	"context"
	"fmt"
	"strings"
	"sync"

	"github.com/freshet/freshet/internal/client/dispatch"
	"github.com/freshet/freshet/internal/token"
	"github.com/freshet/freshet/internal/wire"
)

// Session is one user's line of writes and reads. Its reads reflect its writes, and its reads of
// a key never go backwards. It is safe for concurrent use, takes 32 bytes plus its token, and
// needs no closing.
type Session struct {
	client *Client
	state  sessionState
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

// Token returns all that the session has to remember, as ASCII text that is safe in an HTTP
// header. It is empty once everything that the session wrote or saw is old enough.
func (s *Session) Token() string { return s.state.Token() }

// Add makes the session cover another token as well, such as one from SELECT freshet.token(...).
// If the token is malformed it returns ErrInvalid and changes nothing.
func (s *Session) Add(token string) error {
	if err := s.state.add(token); err != nil {
		return fmt.Errorf("freshet: add to session: %w: %w", ErrInvalid, err)
	}
	return nil
}

// Get is Client.Get with the session's guarantees.
func (s *Session) Get(ctx context.Context, key string) (Row, error) {
	return s.client.get(ctx, s.request(wire.Session), key)
}

// GetStrict is Client.GetStrict with the session's guarantees.
func (s *Session) GetStrict(ctx context.Context, key string) (Row, error) {
	return s.client.get(ctx, s.request(wire.Strict), key)
}

// GetMany is Client.GetMany with the session's guarantees.
func (s *Session) GetMany(ctx context.Context, keys []string) []Result {
	return s.client.getMany(ctx, s.request(wire.Session), keys)
}

// GetAsync is Client.GetAsync with the session's guarantees.
func (s *Session) GetAsync(ctx context.Context, key string, done Callback) {
	s.client.dispatcher.Submit(ctx, s.request(wire.Session), oneCallback(done), key)
}

// GetManyAsync is Client.GetManyAsync with the session's guarantees.
func (s *Session) GetManyAsync(ctx context.Context, keys []string, each ManyCallback) {
	s.client.dispatcher.Submit(ctx, s.request(wire.Session), manyCallback(each), keys...)
}

func (s *Session) request(mode wire.Mode) dispatch.Request {
	return dispatch.Request{Mode: mode, Session: &s.state}
}

// sessionState is the part of a Session that the dispatcher sees.
type sessionState struct {
	mu    sync.Mutex
	token string
}

func (s *sessionState) Token() string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.token
}

func (s *sessionState) add(text string) error {
	d := newDraft()
	defer drafts.Put(d)
	d.add(text)
	if err := d.parse(); err != nil || text == "" {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	d.add(s.token)
	joined := d.compact()
	if len(joined) > token.MaxBytes {
		return token.ErrTooLong
	}
	s.token = joined
	return nil
}

// Advance applies to the session what the node changed in the token that it was sent.
//
// Taking the node's token as it is would forget whatever other reads and commits added meanwhile.
// Joining the two would bring back parts that other reads have seen settled or lost.
func (s *sessionState) Advance(sent string, next []byte) {
	if sent == string(next) {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.token == sent {
		s.token = string(next)
		return
	}
	d := newDraft()
	defer drafts.Put(d)
	after, changed := string(next), false
	for part := range strings.SplitSeq(s.token, ",") {
		if part != "" && hasPart(sent, part) && !hasPart(after, part) {
			changed = true
		} else {
			d.add(part)
		}
	}
	for part := range strings.SplitSeq(after, ",") {
		if part != "" && !hasPart(sent, part) {
			d.add(part)
			changed = true
		}
	}
	if changed {
		s.token = d.compact()
	}
}

func hasPart(text, part string) bool {
	for other := range strings.SplitSeq(text, ",") {
		if other == part {
			return true
		}
	}
	return false
}

// draft is the memory in which a token is put together.
type draft struct {
	text, short []byte
	parts       []token.Part
}

var drafts = sync.Pool{New: func() any { return new(draft) }}

func newDraft() *draft {
	d, _ := drafts.Get().(*draft)
	d.text = d.text[:0]
	return d
}

func (d *draft) add(text string) {
	if len(d.text) > 0 && text != "" {
		d.text = append(d.text, ',')
	}
	d.text = append(d.text, text...)
}

func (d *draft) parse() (err error) {
	d.parts, err = token.Parse(d.parts[:0], d.text)
	return err
}

// compact returns the token, shortened. It keeps one that it cannot read, for a node to judge.
func (d *draft) compact() string {
	if d.parse() != nil {
		return string(d.text)
	}
	d.short = token.Append(d.short[:0], token.Compact(d.parts))
	return string(d.short)
}
