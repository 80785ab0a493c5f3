package config

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"
)

// Secret is a password that prints, logs and encodes as a placeholder.
type Secret string

// Reveal returns the password.
func (s Secret) Reveal() string { return string(s) }

func (s Secret) String() string { return "(secret)" }

// GoString covers the %#v verb.
func (s Secret) GoString() string { return s.String() }

// MarshalText covers JSON, YAML and structured logs.
func (s Secret) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// maxSecrets is how many one right may have at a time.
const maxSecrets = 4

var variableName = regexp.MustCompile(`^[A-Z_][A-Z0-9_]*$`)

func (d *document) secret(setting string, source *secretSource) Secret {
	if source == nil {
		return ""
	}
	var value, missing string
	switch *source {
	case secretSource{Value: source.Value}:
		value, missing = source.Value, "is empty; write {env: NAME} or {file: PATH}"
		if strings.HasPrefix(value, "$") {
			// Taken literally, an unexpanded variable would be a password that anyone can guess.
			d.fail(setting, "starts with $, but variables are not expanded; write {env: NAME} or {file: PATH}")
		}
	case secretSource{Env: source.Env}:
		value, missing = os.Getenv(source.Env), "the environment variable "+source.Env+" is not set"
		if !variableName.MatchString(source.Env) {
			missing = "env must name an environment variable that is set" // it may be the secret itself
		}
		d.environment = append(d.environment, setting)
	case secretSource{File: source.File}:
		text, err := readFile(d.resolve(source.File))
		value = strings.TrimRight(strings.TrimPrefix(string(text), "\ufeff"), "\r\n")
		missing = source.File + " is empty"
		if err != nil {
			missing = err.Error()
		}
	default:
		missing = "give only one of env, file and value"
	}
	if value == "" {
		d.fail(setting, missing)
	}
	return Secret(value)
}

func (d *document) secrets(setting string, sources *secretList) (secrets Secrets) {
	if sources == nil {
		return nil
	}
	if count := len(*sources); count == 0 || count > maxSecrets {
		d.fail(setting, fmt.Sprintf("must be a secret, or a list of 1 to %d", maxSecrets))
		return nil
	}
	for _, source := range *sources {
		secrets = append(secrets, d.secret(setting, &source))
	}
	return secrets
}

var unsharedSecret = Secret(rand.Text())

// auth resolves the secrets. They come as a set, because a right without one would be open to
// everyone, readers included.
func (d *document) auth(f authFile, clustered bool) Auth {
	var auth Auth
	usedBy := map[Secret]string{}
	for _, right := range []struct {
		setting  string
		sources  *secretList
		into     *Secrets
		required bool
	}{
		{"auth.read", f.Read, &auth.Read, true},
		{"auth.fill", f.Fill, &auth.Fill, false},
		{"auth.admin", f.Admin, &auth.Admin, true},
		{"auth.peer", f.Peer, &auth.Peer, clustered},
		{"auth.metrics", f.Metrics, &auth.Metrics, false},
	} {
		if right.sources == nil {
			if right.required && f != (authFile{}) {
				d.fail(right.setting, "is missing; with auth, every right needs a secret of its own")
			}
			continue
		}
		for _, secret := range d.secrets(right.setting, right.sources) {
			if other := usedBy[secret]; other != "" && other != right.setting && secret != "" {
				d.fail(right.setting, "is the same as "+other+"; every right needs a secret of its own")
			}
			usedBy[secret], *right.into = right.setting, append(*right.into, secret)
		}
	}
	if !clustered && auth.Peer == nil {
		// A single node has no peers, so nobody needs to know this one.
		auth.Peer = Secrets{unsharedSecret}
	}
	return auth
}

func (d *document) tls(setting string, f *tlsFile, server bool) *tls.Config {
	if f == nil {
		return nil
	}
	config := &tls.Config{MinVersion: tls.VersionTLS12, ServerName: f.ServerName}
	switch {
	case f.Cert != "" && f.Key != "":
		pair, err := tls.LoadX509KeyPair(d.resolve(f.Cert), d.resolve(f.Key))
		if err != nil {
			d.fail(setting, "load cert and key: "+withoutPath(err))
		} else if now := time.Now(); now.After(pair.Leaf.NotAfter) {
			d.fail(setting+".cert", "expired on "+pair.Leaf.NotAfter.Format(time.RFC3339)+"; renew it")
		} else if now.Before(pair.Leaf.NotBefore) {
			d.fail(setting+".cert", "is not valid until "+pair.Leaf.NotBefore.Format(time.RFC3339)+"; check this machine's clock")
		} else if server && f.ServerName != "" && pair.Leaf.VerifyHostname(f.ServerName) != nil {
			d.fail(setting+".server_name", "is not among the certificate's names, so other nodes would reject this one")
		}
		config.Certificates = []tls.Certificate{pair}
	case server || f.Cert != "" || f.Key != "":
		d.fail(setting, "needs both cert and key")
	}
	if f.CA != "" {
		var err error
		if config.RootCAs, err = LoadCA(d.resolve(f.CA)); err != nil {
			d.fail(setting+".ca", err.Error())
		} else if err := VerifyOwn(config, ""); server && err != nil {
			d.fail(setting+".cert", "is not accepted under "+setting+".ca: "+err.Error()+"; list its authority there, and any intermediate ones after the certificate")
		}
	}
	return config
}

// VerifyOwn fails unless a client with the same settings would accept their certificate at a host, if that is given.
func VerifyOwn(config *tls.Config, host string) error {
	if len(config.Certificates) == 0 || config.Certificates[0].Leaf == nil {
		return nil
	}
	own, between := config.Certificates[0], x509.NewCertPool()
	for _, encoded := range own.Certificate[1:] {
		intermediate, err := x509.ParseCertificate(encoded)
		if err != nil {
			return err
		}
		between.AddCert(intermediate)
	}
	// The certificate's own dates have a check of their own.
	at := time.Now()
	if at.After(own.Leaf.NotAfter) || at.Before(own.Leaf.NotBefore) {
		at = own.Leaf.NotAfter
	}
	_, err := own.Leaf.Verify(x509.VerifyOptions{DNSName: host, Roots: config.RootCAs, Intermediates: between, CurrentTime: at})
	return err
}

// withoutPath leaves out the name of a file that was not found, since a key may have been pasted in its place.
func withoutPath(err error) string {
	if failed, ok := errors.AsType[*fs.PathError](err); ok && strings.Contains(failed.Path, "PRIVATE KEY") {
		return "give the name of a file, not its content"
	}
	return err.Error()
}

// LoadCA reads a PEM file of certificates to trust.
func LoadCA(path string) (*x509.CertPool, error) {
	pem, err := readFile(path)
	if err != nil {
		return nil, err
	}
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM(pem) {
		return nil, fmt.Errorf("%s holds no PEM certificate", path)
	}
	return pool, nil
}

// resolve makes a file name relative to the configuration, not to the working directory.
func (d *document) resolve(name string) string {
	if filepath.IsAbs(name) {
		return name
	}
	return filepath.Join(filepath.Dir(d.path), name)
}
