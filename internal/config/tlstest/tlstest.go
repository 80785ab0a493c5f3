// Package tlstest makes certificates for tests.
package tlstest

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/config"
)

// Files names a certificate for 127.0.0.1, which is its own authority, and its key.
type Files struct{ Cert, Key string }

// New writes a new certificate into a temporary directory.
func New(t testing.TB) Files {
	t.Helper()
	return Until(t, time.Now().Add(time.Hour))
}

// Until is New for a certificate that expires at a given time.
func Until(t testing.TB, expiry time.Time) Files {
	t.Helper()
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		t.Fatal(err)
	}
	return write(t, key, expiry)
}

// RSA is New with a key whose signatures are slow.
func RSA(t testing.TB) Files {
	t.Helper()
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	if err != nil {
		t.Fatal(err)
	}
	return write(t, key, time.Now().Add(time.Hour))
}

func write(t testing.TB, key crypto.Signer, expiry time.Time) Files {
	t.Helper()
	must := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	template := &x509.Certificate{
		NotAfter:    expiry,
		IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)},
		IsCA:        true, BasicConstraintsValid: true,
	}
	template.Subject.Organization = []string{"test"}
	cert, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	must(err)
	private, err := x509.MarshalPKCS8PrivateKey(key)
	must(err)

	dir := t.TempDir()
	files := Files{Cert: filepath.Join(dir, "cert.pem"), Key: filepath.Join(dir, "key.pem")}
	must(os.WriteFile(files.Cert, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert}), 0o600))
	must(os.WriteFile(files.Key, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: private}), 0o600))
	return files
}

// YAML is the value of a tls setting that uses the files.
func (f Files) YAML() string { return fmt.Sprintf("{cert: %q, key: %q, ca: %[1]q}", f.Cert, f.Key) }

// Config is what a node makes of that setting.
func (f Files) Config(t testing.TB) *tls.Config {
	t.Helper()
	node, err := config.Parse("tls.yaml", []byte("tables: [t]\nshards: [postgres://db]\ntls: "+f.YAML()))
	if err != nil {
		t.Fatal(err)
	}
	return node.TLS
}
