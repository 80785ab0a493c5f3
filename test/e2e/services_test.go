package e2e

import (
	"database/sql"
	"fmt"
	"io"
	"net/http"
	"net/http/cookiejar"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strconv"
	"sync"
	"testing"

	_ "github.com/jackc/pgx/v5/stdlib"

	"github.com/freshet/freshet"
)

// A rider's app polls all the time, while it writes through a gateway and reads back.
func TestARiderReadsTheirOwnWritesThroughRealServices(t *testing.T) {
	t.Parallel()
	c := deploy(t, quorum)
	c.awaitFresh()
	db, err := sql.Open("pgx", c.shards[0].Primary().DSN)
	check(t, err)
	defer db.Close()
	trips := func(r *http.Request) (any, error) {
		session := freshet.SessionFrom(r.Context())
		if r.Method == http.MethodGet {
			trip, err := freshet.Decode[struct{ Rev int }](session.Get(r.Context(), "trips:1"))
			if err != nil {
				return nil, err
			}
			return trip.Rev, nil
		}
		tx, err := db.BeginTx(r.Context(), nil)
		if err != nil {
			return nil, err
		}
		var rev int
		if err := tx.QueryRowContext(r.Context(), "UPDATE trips SET rev = rev + 1 WHERE id = 1 RETURNING rev").Scan(&rev); err != nil {
			return tx.Rollback(), err
		}
		return rev, session.CommitSQL(r.Context(), tx, "trips:1")
	}
	service := httptest.NewServer(c.client.Middleware(c.client.Middleware(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if rev, err := trips(r); err == nil {
			fmt.Fprint(w, rev)
		} else if !freshet.Retryable(err) {
			t.Error(err)
		}
	}))))
	defer service.Close()
	target, _ := url.Parse(service.URL)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.Transport = new(freshet.Transport)
	gateway := httptest.NewServer(c.client.CookieMiddleware(proxy))
	defer gateway.Close()

	jar, _ := cookiejar.New(nil)
	for name, app := range map[string]*http.Client{"Transport": {Transport: &freshet.Transport{Session: new(freshet.Session)}}, "cookies": {Jar: jar}} {
		rev := func(method string) (int, error) {
			request, _ := http.NewRequestWithContext(t.Context(), method, gateway.URL, nil)
			response, err := app.Do(request)
			if err != nil {
				return 0, err
			}
			defer response.Body.Close()
			body, _ := io.ReadAll(response.Body)
			return strconv.Atoi(string(body))
		}
		for range 50 {
			var polls sync.WaitGroup
			polls.Go(func() { _, _ = rev(http.MethodGet) })
			wrote, err := rev(http.MethodPost)
			check(t, err)
			polls.Wait()
			var read int
			eventually(t, func() (err error) { read, err = rev(http.MethodGet); return err })
			if read != wrote {
				t.Fatalf("with %s: wrote revision %d, and read %d", name, wrote, read)
			}
		}
	}
}
