package main

import (
	"cmp"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/freshettest"
	"github.com/freshet/freshet/internal/lab/sandbox/proc"
)

// onlooker shows the trip's page in a frame, and tells the test what that says.
const onlooker = `<iframe src="/riders/1/trips/2/live"></iframe><script>
setInterval(() => fetch("/says?text=" + encodeURIComponent(frames[0].document.body?.innerText.trim())), 20)
</script>`

func TestABrowserFollowsATripAndSaysWhenItIsNotCurrent(t *testing.T) {
	browser, err := exec.LookPath(cmp.Or(os.Getenv("FRESHET_BROWSER"), "chromium"))
	if err != nil && os.Getenv("FRESHET_TEST_ALL") == "" {
		t.Skip("needs chromium on PATH, or FRESHET_BROWSER")
	}
	check(t, err)
	cache, says, mux := freshettest.New(t), make(chan string), http.NewServeMux()
	mux.Handle("/riders/", cache.Client.CookieMiddleware(routes(nil)))
	mux.HandleFunc("/{$}", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, onlooker) })
	mux.HandleFunc("/says", func(_ http.ResponseWriter, r *http.Request) {
		select {
		case says <- r.FormValue("text"):
		default:
		}
	})
	service := httptest.NewServer(mux)
	defer service.Close()
	dir, err := os.MkdirTemp("", "freshet-browser") // The browser's children may still write here as it is removed.
	check(t, err)
	defer os.RemoveAll(dir)
	args := []string{
		"--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking",
		"--disable-component-update", "--disable-sync", "--user-data-dir=" + dir, "--remote-debugging-port=0", service.URL,
	}
	if os.Geteuid() == 0 {
		args = append(args, "--no-sandbox") // Chromium does not start as root with its sandbox.
	}
	process, err := proc.Start(exec.Command(browser, args...), filepath.Join(t.TempDir(), "browser.log"))
	check(t, err)
	defer service.CloseClientConnections()
	defer process.Kill()
	shows := func(want string) {
		t.Helper()
		for got, timeout := "", time.After(time.Minute); got != want; {
			select {
			case got = <-says:
			case <-timeout:
				t.Fatalf("the page says %q, want %q\n%s", got, want, process.LogTail())
			}
		}
	}
	set := func(status Status) {
		cache.Set("trips:1:2", fmt.Sprintf(`{"id":2,"rider_id":1,"driver_id":3,"fare_cents":null,"status":%q}`, status))
	}

	shows("no such trip")
	set(Riding)
	shows("riding")
	cache.Fail("trips:1:2", freshet.ErrRefused)
	shows("riding (may be out of date)")
	set(Done)
	shows("done")
	cache.Fail("trips:1:2", freshet.ErrWriteLost)
	_, loss := explain(freshet.ErrWriteLost)
	shows("done (may be out of date)\n\n" + loss)
	set(Riding)
	shows("riding\n\n" + loss)
}
