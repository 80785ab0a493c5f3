package edge

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"net"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"
)

func selfSigned(t *testing.T) (server, client *tls.Config) {
	public, private, _ := ed25519.GenerateKey(nil)
	template := &x509.Certificate{DNSNames: []string{"node0"}, NotAfter: time.Now().Add(time.Hour)}
	der, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
	if err != nil {
		t.Fatal(err)
	}
	certificate, _ := x509.ParseCertificate(der)
	roots := x509.NewCertPool()
	roots.AddCert(certificate)
	return &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: private}}},
		&tls.Config{RootCAs: roots, ServerName: "node0"}
}

// heldConn keeps what is written until the next read, and then lets edit have its way with it.
type heldConn struct {
	net.Conn
	held []byte
	edit func(records []byte) (packets [][]byte)
}

func (c *heldConn) Write(records []byte) (int, error) {
	c.held = append(c.held, records...)
	return len(records), nil
}

func (c *heldConn) Read(buffer []byte) (int, error) {
	for _, packet := range c.edit(c.held) {
		if _, err := c.Conn.Write(packet); err != nil {
			return 0, err
		}
	}
	c.held = nil
	return c.Conn.Read(buffer)
}

func inOnePacket(records []byte) [][]byte { return [][]byte{records} }

// withTLS gives a test a client whose handshake ends in the same packet as its first request.
func withTLS(t *testing.T, test func(*testing.T, *harness, *client, *heldConn)) {
	onBothLinks(t, Options{}, func(t *testing.T, h *harness) {
		if h.trust != nil {
			held := &heldConn{Conn: h.dialPlain().Conn, edit: inOnePacket}
			c := newClient(t, tls.Client(held, h.trust))
			c.check("GET hit:1", "hit:1")
			test(t, h, c, held)
		}
	})
}

func TestTLSIsRequiredOnceConfigured(t *testing.T) {
	withTLS(t, func(t *testing.T, h *harness, _ *client, _ *heldConn) {
		plain := h.dialPlain()
		plain.send("GET hit:1")
		if got, err := readReply(plain.replies); err == nil {
			t.Errorf("a client without TLS got %q", got)
		}
	})
}

func TestALoopTakesOverAfterTheHandshake(t *testing.T) {
	withTLS(t, func(t *testing.T, h *harness, _ *client, _ *heldConn) {
		want := runtime.GOOS == "linux" && strings.Contains(t.Name(), "/loop")
		h.eachLink(func(_ *connection, l link) {
			if _, outside := l.(*netLink); outside == want {
				t.Errorf("the connection has a %T", l)
			}
		})
	})
}

func TestRecordsMayBeCutAnywhere(t *testing.T) {
	withTLS(t, func(_ *testing.T, _ *harness, c *client, held *heldConn) {
		for _, size := range []int{1, 7, 40_000} {
			held.edit = func(records []byte) [][]byte { return slices.Collect(slices.Chunk(records, size)) }
			long := strings.Repeat("y", 100+3*size)
			c.send("GET hit:2", "ECHO "+long)
			c.expect("hit:2", long)
		}
	})
}

func TestAnAlteredRecordRunsNothingAndEndsTheConnection(t *testing.T) {
	withTLS(t, func(t *testing.T, h *harness, c *client, held *heldConn) {
		held.edit = func(records []byte) [][]byte {
			if records = bytes.Clone(records); len(records) > 0 {
				records[len(records)-1] ^= 1
			}
			return inOnePacket(records)
		}
		c.send("GET hit:2")
		if got, err := readReply(c.replies); err == nil || h.tries.Load() != 1 {
			t.Errorf("got %q after %d reads in all", got, h.tries.Load())
		}
		h.eventually("the connection closed", func(s Stats) bool { return s.Connections == 0 })
	})
}
