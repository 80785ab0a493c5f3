package peer

import (
	"errors"
	"testing"

	"github.com/freshet/freshet/internal/config/tlstest"
	"github.com/freshet/freshet/internal/model/placement"
)

func starting(o *Options[message]) { o.Starting = true }

func TestAStartingNodeSaysSoOnlyToThoseThatItWouldAccept(t *testing.T) {
	for name, secure := range map[string]func(*Options[message]){"plain": withTLS(nil), "tls": withTLS(tlstest.New(t).Config(t))} {
		t.Run(name, func(t *testing.T) {
			a, b := start(t, "a", secure), start(t, "b", secure, starting)
			if err := a.try(t, "b", b.Peer); !errors.Is(err, ErrStarting) {
				t.Errorf("a greeting got %v", err)
			}
			stranger := start(t, "a", secure, func(o *Options[message]) { o.Secrets = []string{"another"} })
			if err := stranger.try(t, "b", b.Peer); !errors.Is(err, ErrRejected) {
				t.Errorf("one with another secret got %v", err)
			}
			if err := a.try(t, "c", b.Peer); !errors.Is(err, ErrRejected) {
				t.Errorf("one for the node that had this address got %v", err)
			}
			b.Joined()
			if err := a.try(t, "b", b.Peer); err != nil {
				t.Errorf("once it had joined, a greeting got %v", err)
			}
		})
	}
}

// The last release's greetings look like any other connection, and it would take the answer "starting" for a rejection.
func TestAStartingNodeNeitherAcceptsNorRejectsAConnectionForMessages(t *testing.T) {
	a, b := start(t, "a"), start(t, "b", starting)
	_, err := a.dial(t.Context(), call{Credentials: a.options.Credentials, to: b.ID, addr: b.Peer}, func() {})
	if err == nil || errors.Is(err, ErrRejected) || errors.Is(err, ErrStarting) {
		t.Fatalf("the connection got %v", err)
	}
	a.SetPeers([]placement.Node{b.Node})
	b.Joined()
	deliver(t, a, b, 1)
}
