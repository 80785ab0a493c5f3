// Package libpq reads a URL as psql would. The driver sends a parameter that it does not know to the server
// as a setting, which fails the login. Here each of libpq's is honoured, has nothing to change, or is refused by name.
package libpq

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/netip"
	"net/url"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
)

// idle lists the parameters that have nothing to change. Freshet names its connections, picks their kind and encoding, and
// watches them by its own timers. A URL has one host, and there is no GSSAPI or TLS compression.
var idle = []string{
	"fallback_application_name", "replication", "client_encoding",
	"keepalives", "keepalives_idle", "keepalives_interval", "keepalives_count", "tcp_user_timeout",
	"load_balance_hosts", "gssencmode", "gssdelegation", "gsslib", "sslcompression",
}

// honoured lists those that Parse applies itself.
var honoured = []string{"hostaddr", "ssl_min_protocol_version", "ssl_max_protocol_version", "sslcrl", "sslcrldir"}

// unsupported gives the way round each parameter that asks for what Freshet cannot do.
var unsupported = map[string]string{
	"requiressl":          "use sslmode",
	"requirepeer":         "protect the socket's directory instead",
	"sslkeylogfile":       "remove it",
	"scram_client_key":    "use database.password",
	"scram_server_key":    "use database.password",
	"oauth_issuer":        "use a password or a certificate",
	"oauth_client_id":     "use a password or a certificate",
	"oauth_client_secret": "use a password or a certificate",
	"oauth_scope":         "use a password or a certificate",
}

// tlsVersions has zero, the library's default, for a version that is not given.
var tlsVersions = map[string]uint16{
	"": 0, "tlsv1": tls.VersionTLS10, "tlsv1.1": tls.VersionTLS11, "tlsv1.2": tls.VersionTLS12, "tlsv1.3": tls.VersionTLS13,
}

// Check reports a parameter that Parse would refuse. It reads no file, and quotes no value.
func Check(parameters Query) error {
	for name, fix := range unsupported {
		if parameters.Holds(name) {
			return fmt.Errorf("has %s, which is not supported; %s", name, fix)
		}
	}
	if parameters.Get("gssencmode") == "require" {
		return errors.New("has gssencmode=require, which is not supported; use sslmode=verify-full")
	}
	for _, name := range []string{"ssl_min_protocol_version", "ssl_max_protocol_version"} {
		if _, known := tlsVersions[strings.ToLower(parameters.Get(name))]; !known {
			return fmt.Errorf("has an unknown %s; use TLSv1.2 or TLSv1.3", name)
		}
	}
	if address := parameters.Get("hostaddr"); address != "" {
		if _, err := netip.ParseAddr(address); err != nil {
			return errors.New("has a hostaddr that is not one IP address; put a name in the URL's host")
		}
	}
	return nil
}

// Parse returns the driver's configuration for a URL.
func Parse(text string) (*pgconn.Config, error) {
	cfg, err := pgconn.ParseConfig(text)
	if err != nil {
		return nil, err
	}
	parameters := Query{}
	for name, value := range cfg.RuntimeParams {
		parameters[name] = []string{value}
	}
	if err := Check(parameters); err != nil {
		return nil, fmt.Errorf("the URL %w", err)
	}
	if address := parameters.Get("hostaddr"); address != "" {
		// With no host the driver has chosen a Unix socket, and so no TLS.
		if network, _ := pgconn.NetworkAddress(cfg.Host, cfg.Port); network == "unix" {
			if cfg, err = pgconn.ParseConfig(withParameter(text, "host", address)); err != nil {
				return nil, err
			}
		}
		cfg.LookupFunc = func(context.Context, string) ([]string, error) { return []string{address}, nil }
	}
	for _, name := range slices.Concat(idle, honoured) {
		delete(cfg.RuntimeParams, name)
	}
	for name := range unsupported {
		delete(cfg.RuntimeParams, name) // it is empty
	}
	return cfg, restrictTLS(cfg, parameters)
}

func withParameter(text, name, value string) string {
	separator := "?"
	if strings.Contains(text, "?") {
		separator = "&"
	}
	return strings.TrimSuffix(text, "&") + separator + name + "=" + url.QueryEscape(value)
}

func restrictTLS(cfg *pgconn.Config, parameters Query) error {
	revoked, err := readRevocations(parameters.Get("sslcrl"), parameters.Get("sslcrldir"))
	if err != nil {
		return err
	}
	attempts := []*tls.Config{cfg.TLSConfig}
	for _, fallback := range cfg.Fallbacks {
		attempts = append(attempts, fallback.TLSConfig)
	}
	for _, attempt := range attempts {
		if attempt == nil {
			continue
		}
		attempt.MinVersion = max(tlsVersions[strings.ToLower(parameters.Get("ssl_min_protocol_version"))], tls.VersionTLS12)
		attempt.MaxVersion = tlsVersions[strings.ToLower(parameters.Get("ssl_max_protocol_version"))]
		if len(revoked) > 0 {
			attempt.VerifyConnection = revoked.check
		}
	}
	return nil
}
