package stream

import (
	"crypto/x509"
	"encoding/pem"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
)

// The reader times out on its socket twice a second, which must leave a TLS session usable.
func TestAStreamOverTLSSurvivesIdling(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{})
	primary := shard.Primary()

	lender := httptest.NewTLSServer(nil) // only for its certificate
	lender.Close()
	key, err := x509.MarshalPKCS8PrivateKey(lender.TLS.Certificates[0].PrivateKey)
	shardtest.Must(t, err)
	dir, err := os.Stat(primary.DataDir)
	shardtest.Must(t, err)
	for name, block := range map[string]*pem.Block{
		"server.key": {Type: "PRIVATE KEY", Bytes: key},
		"server.crt": {Type: "CERTIFICATE", Bytes: lender.Certificate().Raw},
	} {
		path := filepath.Join(primary.DataDir, name)
		shardtest.Must(t, os.WriteFile(path, pem.EncodeToMemory(block), 0o600))
		shardtest.Must(t, os.Chown(path, int(dir.Sys().(*syscall.Stat_t).Uid), -1))
	}
	shard.Exec("ALTER SYSTEM SET ssl = on")
	shard.Exec("SELECT pg_reload_conf()")
	shardtest.AwaitSQL(t, primary, "SELECT current_setting('ssl') = 'on'")
	shard.Spec.Shards[0].Members[0].URL = strings.Replace(primary.TierURL, "sslmode=disable", "sslmode=require", 1)

	r := follow(t, shard, primary)
	shardtest.AwaitSQL(t, primary, "SELECT count(*) = 1 FROM pg_stat_replication JOIN pg_stat_ssl USING (pid) WHERE ssl AND reply_time > '"+
		time.Now().Add(2*feedbackInterval).Format(time.RFC3339Nano)+"'")
	r.expect("INSERT INTO trips VALUES (1, repeat('x', 200000))", `put trips:1 {"id":1,"body":"`+strings.Repeat("x", 200_000)+`"}`)
}
