package doctor

import (
	"crypto/tls"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/postgres/libpq"
)

// judgeTransport reports, once for the whole store, the members that anyone on the network could pose as.
func judgeTransport(n notes, spec config.Spec) {
	var exposed []string
	for s, shard := range spec.Shards {
		for _, m := range shard.Members {
			if !m.Out && slices.ContainsFunc([]string{m.URL, m.FillURL}, goesUnverified) {
				exposed = append(exposed, fmt.Sprintf("shard %d member %s", s, m.Name))
			}
		}
	}
	if len(exposed) > 0 {
		n.warn(fmt.Sprintf("the server's certificate goes unverified for %s, such as %s, so whoever can intercept the connection can read the password and forge rows",
			plural(len(exposed), "member"), exposed[0]),
			"add sslmode=verify-full to each url and fill_url, with sslrootcert=FILE unless the system trusts the issuer")
	}
}

// goesUnverified reports whether a URL leaves the machine and accepts any server, as the default sslmode=prefer does.
func goesUnverified(url string) bool {
	cfg, err := libpq.Parse(url)
	if url == "" || err != nil { // the attempt to connect reports an error
		return false
	}
	if strings.HasPrefix(cfg.Host, "/") || config.IsLoopback(cfg.Host) {
		return false
	}
	return !verifies(cfg.TLSConfig) || slices.ContainsFunc(cfg.Fallbacks, func(f *pgconn.FallbackConfig) bool { return !verifies(f.TLSConfig) })
}

// verifies counts sslmode=verify-ca, for which the driver checks the chain itself.
func verifies(c *tls.Config) bool {
	return c != nil && (!c.InsecureSkipVerify || c.VerifyPeerCertificate != nil)
}
