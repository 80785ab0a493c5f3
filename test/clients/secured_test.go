package clients

import (
	"crypto/rand"
	"fmt"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"testing"
)

func TestClientsWorkWithTLSAndAPassword(t *testing.T) {
	s, dir := startSandbox(t, 0, "2"), t.TempDir()
	certificate, keyFile := filepath.Join(dir, "node.crt"), filepath.Join(dir, "node.key")
	run(t, "openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=node",
		"-addext", "basicConstraints=critical,CA:FALSE", // or valkey-glide refuses it
		"-addext", "subjectAltName=IP:127.0.0.1", "-out", certificate, "-keyout", keyFile)
	t.Setenv("CERTIFICATE", certificate)
	for _, secret := range []string{"PASSWORD", "FILL", "ADMIN"} {
		t.Setenv(secret, rand.Text())
	}

	addr := freeAddr(t)
	config := fmt.Sprintf(`
listen: %s
http: %s
peer: %s
auth: {read: {env: PASSWORD}, fill: {env: FILL}, admin: {env: ADMIN}}
tls: {cert: %q, key: %q, ca: %[4]q}
acks: quorum
interlock: off # as a sandbox with no nodes has it
routing: {by: modulo, buckets: 100}
tables: [{name: trips}]
shards:
  - members:
`, addr, freeAddr(t), freeAddr(t), certificate, keyFile)
	for i, dsn := range s.members {
		member, err := url.Parse(dsn)
		if err != nil {
			t.Fatal(err)
		}
		member.User = url.User("freshet")
		config += fmt.Sprintf("      - {name: s0m%d, url: %q}\n", i, member)
	}
	path := filepath.Join(dir, "node.yaml")
	if err := os.WriteFile(path, []byte(config), 0o600); err != nil {
		t.Fatal(err)
	}
	startFreshet(t, "node", "--config", path)
	first := goRedis(t, secured, []string{addr})
	eventually(t, func() error { return readTrip(t, first, 1) })

	for name, connect := range libraries {
		t.Run(name, func(t *testing.T) {
			c := connect(t, secured, []string{addr})
			readsRows(t, c)
			readsItsOwnWrites(t, s, c, name)
		})
	}
}

func freeAddr(t *testing.T) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	return listener.Addr().String()
}
