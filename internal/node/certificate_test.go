package node

import (
	"testing"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/config/tlstest"
)

func TestAReloadKeepsACertificateThatTheNewOneCouldNotReplace(t *testing.T) {
	old := &config.Node{Advertise: "127.0.0.1:1", PeerAdvertise: "127.0.0.1:2", HTTPAdvertise: "127.0.0.1:3", TLS: tlstest.New(t).Config(t)}
	next := *old
	next.TLS = tlstest.New(t).Config(t)
	if err := checkCertificate(old, &next); err != nil {
		t.Error(err)
	}
	next.TLS.Certificates[0].Leaf.IPAddresses = nil
	if checkCertificate(old, &next) == nil {
		t.Error("one that names no host was taken")
	}
}
