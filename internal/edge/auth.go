package edge

import "github.com/freshet/freshet/internal/config"

// Auth gives the rights of whoever shows a secret. Its answers may change: see Server.CloseRevoked.
type Auth interface {
	Grants(shown string) config.Rights
	// Off says that there are no secrets.
	Off() bool
}

func mayRead(auth Auth, password string) bool { return auth.Grants(password).Has(config.MayRead) }

// authenticate lets the connection read if the password may, or else replies with an error.
func (s *connection) authenticate(password []byte) bool {
	auth := s.server.options.Auth
	if auth.Off() && len(password) > 0 {
		// Accepting it would let a client believe that the node is protected. The client was set up for
		// another cluster, so the reads that it has sent behind the password must fail too.
		s.mayRead = false
		s.w.Error("WRONGPASS this node has no auth in its configuration: give no password, or set auth")
		return false
	}
	if s.server.logIn(s, string(password)) {
		s.mayRead = true
		s.authBy.clear()
		return true
	}
	s.w.Error("WRONGPASS the password is not auth.read of this node's configuration")
	if s.authFailures++; s.authFailures == maxAuthFailures {
		s.ending = true
	}
	return false
}

// logIn reports whether a password may read, and if so remembers it for CloseRevoked. It checks under
// the lock, so that a login with a secret that is being removed is either refused or found.
func (s *Server) logIn(c *connection, password string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	granted := mayRead(s.options.Auth, password)
	if granted {
		s.passwords[c] = password
	}
	return granted
}

// CloseRevoked closes the connections whose secret Options.Auth no longer accepts, and returns how many.
func (s *Server) CloseRevoked() (closed int) {
	s.eachLink(func(c *connection, l link) {
		if password, shown := s.passwords[c]; shown && !mayRead(s.options.Auth, password) {
			delete(s.passwords, c)
			l.abort()
			closed++
		}
	})
	return closed
}
