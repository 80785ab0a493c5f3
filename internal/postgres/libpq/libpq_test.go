package libpq_test

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"math/big"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/postgres/libpq"
)

// serveTLS gives a member a certificate for db.invalid, and TLS 1.2 only. It returns a directory with
// root.crt, a list that revokes the certificate in 0.r0, and one that does not in other.crl.
func serveTLS(t *testing.T, m *pgshard.Member) string {
	must := func(der []byte, err error) []byte { shardtest.Must(t, err); return der }
	public, private, err := ed25519.GenerateKey(nil)
	shardtest.Must(t, err)
	own := &x509.Certificate{SerialNumber: big.NewInt(7), Subject: pkix.Name{CommonName: "db"}, DNSNames: []string{"db.invalid"}, SubjectKeyId: []byte{1},
		NotAfter: time.Now().Add(time.Hour), IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign | x509.KeyUsageCRLSign | x509.KeyUsageDigitalSignature}
	certificate := &pem.Block{Type: "CERTIFICATE", Bytes: must(x509.CreateCertificate(rand.Reader, own, own, public, private))}
	revoking := func(serial int64) *pem.Block {
		list := &x509.RevocationList{Number: big.NewInt(1), RevokedCertificateEntries: []x509.RevocationListEntry{{SerialNumber: big.NewInt(serial), RevocationTime: time.Now()}}}
		return &pem.Block{Type: "X509 CRL", Bytes: must(x509.CreateRevocationList(rand.Reader, list, own, private))}
	}
	data, err := os.Stat(m.DataDir)
	shardtest.Must(t, err)
	dir := t.TempDir()
	for path, block := range map[string]*pem.Block{
		filepath.Join(m.DataDir, "server.key"): {Type: "PRIVATE KEY", Bytes: must(x509.MarshalPKCS8PrivateKey(private))},
		filepath.Join(m.DataDir, "server.crt"): certificate,
		filepath.Join(dir, "root.crt"):         certificate,
		filepath.Join(dir, "0.r0"):             revoking(7),
		filepath.Join(dir, "other.crl"):        revoking(8),
	} {
		shardtest.Must(t, os.WriteFile(path, pem.EncodeToMemory(block), 0o600))
		shardtest.Must(t, os.Chown(path, int(data.Sys().(*syscall.Stat_t).Uid), -1))
	}
	for _, sql := range []string{"ALTER SYSTEM SET ssl_max_protocol_version = 'TLSv1.2'", "ALTER SYSTEM SET ssl = on", "SELECT pg_reload_conf()"} {
		pgtest.Exec(t, m, sql)
	}
	shardtest.AwaitSQL(t, m, "SELECT current_setting('ssl') = 'on'")
	return dir
}

func TestEachOfLibpqsParametersWorksOrIsRefusedByName(t *testing.T) {
	m := pgtest.Start(t, pgtest.Options{}).Primary()
	dir := serveTLS(t, m)
	_, port, _ := net.SplitHostPort(m.Addr)
	plain := m.TierURL + "&"
	verified := "postgres://freshet@db.invalid:" + port + "/postgres?hostaddr=127.0.0.1&sslmode=verify-full&sslrootcert=" + dir + "/root.crt&"
	for url, want := range map[string]string{
		plain + "keepalives=1&keepalives_idle=60&keepalives_interval=5&keepalives_count=2&tcp_user_timeout=9000":  "",
		plain + "gssencmode=prefer&gssdelegation=0&gsslib=gssapi&sslcompression=0&load_balance_hosts=random":      "",
		plain + "fallback_application_name=x&client_encoding=auto&requirepeer=":                                   "",
		"postgres:///postgres?user=freshet&sslmode=require&hostaddr=127.0.0.1&port=" + port:                       "",
		verified + "ssl_min_protocol_version=TLSv1.2&ssl_max_protocol_version=TLSv1.3&sslcrl=" + dir + "/missing": "",
		verified + "sslcrl=" + dir + "/other.crl":                                                                 "",
		verified + "sslcrl=" + dir + "/0.r0":                                                                      "revoked",
		verified + "sslcrldir=" + dir:                                                                             "revoked",
		verified + "ssl_min_protocol_version=TLSv1.3":                                                             "protocol version",
		plain + "ssl_min_protocol_version=2":                                                                      "unknown ssl_min_protocol_version",
		plain + "gssencmode=require":                                                                              "gssencmode=require",
		plain + "requirepeer=postgres":                                                                            "requirepeer",
		plain + "hostaddr=db":                                                                                     "hostaddr",
	} {
		cfg, err := libpq.Parse(url)
		if err == nil {
			var conn *pgconn.PgConn
			if conn, err = pgconn.ConnectConfig(t.Context(), cfg); err == nil {
				err = conn.Close(t.Context())
			}
		}
		if (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", url, err, want)
		}
	}
}
