package admin

import (
	"cmp"
	"context"
	"html"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"
)

func TestPageShowsProblemsAsText(t *testing.T) {
	_, page := start(t, "").do("GET /", "")
	if strings.Contains(page, markup) || !strings.Contains(page, html.EscapeString(markup)) {
		t.Errorf("the problem is missing or not escaped in:\n%s", page)
	}
}

func TestPageRefreshesItselfInABrowser(t *testing.T) {
	browser, err := exec.LookPath(cmp.Or(os.Getenv("FRESHET_BROWSER"), "chromium"))
	if err != nil {
		t.Skip("needs chromium on PATH, or FRESHET_BROWSER")
	}
	f := start(t, withAuth)
	args := []string{
		"--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking",
		"--disable-component-update", "--disable-sync", "--user-data-dir=" + t.TempDir(),
		"--virtual-time-budget=10000", "--dump-dom", "http://any:secret-read@" + f.addr + "/",
	}
	if os.Geteuid() == 0 {
		args = append(args, "--no-sandbox") // Chromium does not start as root with its sandbox
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	began := time.Now()
	out, err := exec.CommandContext(ctx, browser, args...).Output()
	must(t, err)

	// The fake node has as many entries as it has made reports, some of them for the meter.
	dom, withoutRefresh := string(out), 1+int(time.Since(began)/sampleEvery)
	match := regexp.MustCompile(`Memory, (\d+) entries`).FindStringSubmatch(dom)
	if match == nil {
		t.Fatalf("the page did not load:\n%s", dom)
	}
	if shown, _ := strconv.Atoi(match[1]); shown <= withoutRefresh {
		t.Errorf("the page still shows report %d", shown)
	}
	if !strings.Contains(dom, "<title>node0 · Freshet</title>") || !strings.Contains(dom, `role="alert" hidden`) {
		t.Errorf("the page ran a problem's text, or says that the node is offline:\n%s", dom)
	}
}
