//go:build linux

package main

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net"
	"os"
)

// secure adds the passwords and the certificate, if the run has them, to a node's file.
func (o *Options) secure(file map[string]any) {
	if o.Passwords {
		auth := map[string]any{}
		for _, right := range []string{"read", "fill", "admin", "peer"} {
			auth[right] = map[string]any{"value": o.password(right)}
		}
		file["auth"] = auth
	}
	if o.Cert != "" {
		file["tls"] = map[string]any{"cert": o.Cert, "key": o.Key, "ca": o.Cert}
	}
}

func (o *Options) password(right string) string {
	if !o.Passwords {
		return ""
	}
	return "for a benchmark on loopback: " + right
}

// clientTLS returns nil for a run that has no certificate. Clients resume no session, as after their own restart.
func (o *Options) clientTLS() (*tls.Config, error) {
	if o.Cert == "" {
		return nil, nil //nolint:nilnil // nil is no TLS
	}
	text, err := os.ReadFile(o.Cert)
	roots := x509.NewCertPool()
	if err == nil && !roots.AppendCertsFromPEM(text) {
		err = errors.New("give -cert a certificate in PEM, for 127.0.0.1, which is its own authority")
	}
	return &tls.Config{RootCAs: roots, ServerName: "127.0.0.1", MinVersion: tls.VersionTLS13}, err
}

// records is what a client's TLS takes for its socket. Once the handshake is over, a thread moves the bytes.
type records struct {
	net.Conn
	secured  *tls.Conn
	detached bool
	in, out  []byte
}

func (r *records) Read(p []byte) (int, error) {
	if !r.detached {
		return r.Conn.Read(p)
	} else if len(r.in) == 0 {
		return 0, os.ErrDeadlineExceeded // TLS can go on after a timeout.
	}
	n := copy(p, r.in)
	r.in = r.in[n:]
	return n, nil
}

func (r *records) Write(p []byte) (int, error) {
	if !r.detached {
		return r.Conn.Write(p)
	}
	r.out = append(r.out, p...)
	return len(p), nil
}

// seal appends the records of some bytes.
func (r *records) seal(to, plain []byte) ([]byte, error) {
	r.out = to
	_, err := r.secured.Write(plain)
	return r.out, err
}

// open appends what some more records complete.
func (r *records) open(to, received []byte) ([]byte, error) {
	var piece [4 << 10]byte
	for r.in = received; ; {
		n, err := r.secured.Read(piece[:])
		if to = append(to, piece[:n]...); errors.Is(err, os.ErrDeadlineExceeded) {
			return to, nil
		} else if err != nil {
			return to, errors.Join(io.ErrUnexpectedEOF, err)
		}
	}
}
