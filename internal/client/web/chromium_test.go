package web_test

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/freshet/freshet"
)

// Chromium's preferences for cookies.
const (
	allowAll        = `{"profile": {"cookie_controls_mode": 0}}`
	blockThirdParty = `{"profile": {"cookie_controls_mode": 1}}`
	blockAll        = `{"profile": {"default_content_setting_values": {"cookies": 2}}}`
)

// framedWrites is how often the application's page writes and then reads.
const framedWrites = 8

// sighting is what the handler of one read got.
type sighting struct {
	hasWrite, strict bool
	positionCookies  int
}

// With the write's position a read reflects it and reports its loss. A strict read only reflects it.
func TestAPageInChromiumReadsItsOwnWrites(t *testing.T) {
	for name, c := range map[string]struct {
		scheme, preferences string
		// frames has the pages around the application's own, outermost first.
		frames           []string
		hasWrite, strict bool
	}{
		"a tab":                        {"https", blockThirdParty, nil, true, false},
		"a tab over HTTP":              {"http", blockThirdParty, nil, true, false},
		"a tab with no cookies":        {"https", blockAll, nil, false, true},
		"the same over HTTP":           {"http", blockAll, nil, false, true},
		"a frame that gets cookies":    {"https", allowAll, []string{"partner.test/frame"}, true, false},
		"a frame that gets its own":    {"https", blockThirdParty, []string{"partner.test/frame"}, true, true},
		"a frame in two other sites":   {"https", blockThirdParty, []string{"portal.test/frame", "partner.test/frame"}, true, true},
		"a frame in a frame in itself": {"https", blockThirdParty, []string{"app.test/frame", "partner.test/frame"}, true, true},
		"a frame over HTTP":            {"http", allowAll, []string{"partner.test/frame"}, false, true},
		"a frame with no origin":       {"https", blockThirdParty, []string{"partner.test/sandbox"}, false, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sightings := make(chan sighting, framedWrites)
			server := httptest.NewUnstartedServer(framedSites(t, sightings))
			if c.scheme == "https" {
				server.StartTLS()
			} else {
				server.Start()
			}
			t.Cleanup(server.Close)
			page := c.scheme + "://app.test/page"
			for i := len(c.frames) - 1; i >= 0; i-- {
				page = c.scheme + "://" + c.frames[i] + "?of=" + url.QueryEscape(page)
			}
			ended := openInChromium(t, page, server.Listener.Addr().String(), c.preferences)
			for write := range framedWrites {
				select {
				case got := <-sightings:
					// The first requests show the service which cookies the browser keeps.
					settled := write > 0
					if got.hasWrite != c.hasWrite || (c.strict && !got.strict) || (settled && got.strict != c.strict) || got.positionCookies > 1 {
						t.Errorf("the read after write %d got %+v", write, got)
					}
				case output := <-ended:
					t.Fatalf("Chromium ended before read %d: %s", write, output)
				}
			}
		})
	}
}

// framedSites serves the application and the pages that frame it. Those send no Referer, which leaves the middleware the least to go by.
func framedSites(t *testing.T, sightings chan<- sighting) http.Handler {
	sites, middleware := http.NewServeMux(), new(freshet.Client).CookieMiddleware
	written := func(r *http.Request) string { return positions(writtenLog, 0, 1, 8*len(r.PathValue("count"))) }
	frame := func(attributes string) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			_, _ = fmt.Fprintf(w, `<!DOCTYPE html><iframe %s referrerpolicy="no-referrer" src="%s"></iframe>`, attributes, r.FormValue("of"))
		}
	}
	sites.Handle("/frame", frame(""))
	sites.Handle("/sandbox", frame(`sandbox="allow-scripts"`))
	sites.Handle("/page", middleware(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = fmt.Fprintf(w, `<!DOCTYPE html><meta name="referrer" content="no-referrer"><script>(async () => {
			for (let count = "x"; count.length <= %d; count += "x") {
				await fetch("/write/" + count, { method: "POST", mode: "no-cors" });
				await fetch("/read/" + count, { mode: "no-cors" });
			}
		})()</script>`, framedWrites)
	})))
	sites.Handle("/write/{count}", middleware(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		adding(t, written(r)).ServeHTTP(w, r)
	})))
	sites.Handle("/read/{count}", middleware(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		held := freshet.SessionFrom(r.Context()).Token()
		sightings <- sighting{
			hasWrite: strings.Contains(held, written(r)), strict: asksForStrictReads(held),
			positionCookies: strings.Count(r.Header.Get("Cookie"), "=f1.0."),
		}
	})))
	return sites
}

// openInChromium shows a page to a new browser, which reaches no server but the test's. The channel has its output if it ends.
func openInChromium(t *testing.T, page, server, preferences string) <-chan string {
	program, err := exec.LookPath(cmp.Or(os.Getenv("FRESHET_BROWSER"), "chromium"))
	if err != nil && os.Getenv("FRESHET_TEST_ALL") == "" {
		t.Skip("needs chromium on PATH, or FRESHET_BROWSER")
	}
	check(t, err)
	// Its helper processes may write here for a moment after it has ended, which would fail t.TempDir.
	home, err := os.MkdirTemp("", "chromium")
	check(t, err)
	check(t, os.Mkdir(filepath.Join(home, "Default"), 0o700))
	check(t, os.WriteFile(filepath.Join(home, "Default", "Preferences"), []byte(preferences), 0o600))

	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	agent := "Mozilla/5.0 " + rand.Text() // The process merges the positions of browsers that look alike.
	browser := exec.CommandContext(ctx, program, "--headless", "--no-sandbox", "--disable-gpu", "--disable-dev-shm-usage", "--no-first-run",
		"--user-data-dir="+home, "--user-agent="+agent, "--password-store=basic", "--ignore-certificate-errors",
		"--no-proxy-server", "--disable-background-networking", "--host-resolver-rules=MAP *.test "+server+", MAP * ~NOTFOUND", page)
	browser.Env = append(os.Environ(), "HOME="+home, "TMPDIR="+home)
	browser.Cancel, browser.WaitDelay = func() error { return browser.Process.Signal(os.Interrupt) }, 10*time.Second
	ended := make(chan string, 1)
	go func() {
		output, err := browser.CombinedOutput()
		ended <- fmt.Sprintf("%v\n%s", err, output)
		close(ended)
	}()
	t.Cleanup(func() {
		cancel()
		<-ended
		_ = os.RemoveAll(home)
	})
	return ended
}
