package web

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"maps"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/freshet/freshet/internal/model/token"
)

const (
	// batchInterval spaces a pile's cookies, so that they seldom overtake each other. One that is overtaken by maxReplaces others stays until the next request.
	batchInterval, maxReplaces = 50 * time.Millisecond, 8
	pileLife, maxPiles         = 5 * time.Second, 1 << 15
	// maxCookieBytes leaves room for a name within the 4,096 that browsers keep.
	maxCookieBytes = 3900
	// Browsers that only look alike get cookies of their own up to apartBytes, where each cookie counts for countedBytes more.
	apartBytes, countedBytes = 1600, 90
)

// piles is the process's, since a page's requests may pass several middlewares.
var piles = pileSet{byBrowser: map[pileName]*pile{}, visits: map[string]map[*visit]bool{}}

type pileSet struct {
	mu        sync.Mutex
	byBrowser map[pileName]*pile
	visits    map[string]map[*visit]bool
}

type pileName [sha256.Size]byte

// visit is a request that has no response yet.
type visit struct {
	browser string
	sure    bool
	// holds are the piles that began meanwhile. The request lacks their cookies, so they must last until its response.
	holds []pileName
}

// pile is what this process has lately sent one browser, and has not had back. Each new cookie
// has all of it and replaces the earlier ones, where overlapping responses would otherwise each leave their own.
type pile struct {
	mu   sync.Mutex
	last *batch
	// apart is what is left of apartBytes.
	apart int
	// holders, which the set's lock guards, counts the visits that hold it, and pileLife.
	holders int
}

// batch is the cookie of some responses that leave together.
type batch struct {
	text, nonce string
	replaces    []string
	due         time.Time
}

// browserOf names a request's pile. Before a browser has browserCookie, that is a guess.
// To take one browser for two could lock it out, and to take two for one tells each of the other's losses.
func browserOf(r *http.Request) (name string, sure bool) {
	if cookie, err := r.Cookie(browserCookie); err == nil && !isNewName(cookie.Value) {
		return fmt.Sprintf("%q %q %q", r.Host, r.UserAgent(), cookie.Value), true
	}
	host, _, _ := net.SplitHostPort(r.RemoteAddr)
	client, _, _ := strings.Cut(r.Header.Get("X-Forwarded-For"), ",") // The proxies may differ from request to request.
	others := slices.DeleteFunc(r.Cookies(), func(c *http.Cookie) bool {
		return strings.HasPrefix(c.Name, cookiePrefix) || strings.HasPrefix(c.Name, ownPrefix)
	})
	return fmt.Sprintf("%q %q %q %q %q", r.Host, r.UserAgent(), cmp.Or(client, host), r.Header.Values("Authorization"), others), false
}

func newBrowserName() string { return fmt.Sprintf("%d.%s", time.Now().Unix(), rand.Text()[:12]) }

// isNewName reports whether a browser may be using other names too. Each of its first responses gave it one.
func isNewName(name string) bool {
	var given int64
	_, _ = fmt.Sscanf(name, "%d.", &given) // Any other name is an old one.
	return time.Since(time.Unix(given, 0)).Abs() <= pileLife
}

func (ps *pileSet) begin(r *http.Request) *visit {
	v := new(visit)
	v.browser, v.sure = browserOf(r)
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if ps.visits[v.browser] == nil {
		ps.visits[v.browser] = map[*visit]bool{}
	}
	ps.visits[v.browser][v] = true
	return v
}

// end may be called twice.
func (ps *pileSet) end(v *visit) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if delete(ps.visits[v.browser], v); len(ps.visits[v.browser]) == 0 {
		delete(ps.visits, v.browser)
	}
	for _, name := range v.holds {
		ps.release(name)
	}
	v.holds = nil
}

func (ps *pileSet) release(name pileName) {
	p := ps.byBrowser[name]
	if p.holders--; p.holders == 0 {
		delete(ps.byBrowser, name)
	}
}

func (ps *pileSet) of(v *visit, reports string) *pile {
	key := pileName(sha256.Sum256([]byte(v.browser + reports)))
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if p := ps.byBrowser[key]; p != nil {
		return p
	}
	p := &pile{last: new(batch)}
	if !v.sure {
		p.apart = apartBytes
	}
	if len(ps.byBrowser) < maxPiles {
		ps.byBrowser[key], p.holders = p, 1+len(ps.visits[v.browser])
		for open := range ps.visits[v.browser] {
			open.holds = append(open.holds, key)
		}
		time.AfterFunc(pileLife, func() {
			ps.mu.Lock()
			defer ps.mu.Unlock()
			ps.release(key)
		})
	}
	return p
}

// add takes the positions of a response whose request had some cookies, and returns its batch once that is due.
func (p *pile) add(text string, had map[string]string) batch {
	b, due := p.join(text, had)
	time.Sleep(time.Until(due))
	p.mu.Lock()
	defer p.mu.Unlock()
	return *b
}

func (p *pile) join(text string, had map[string]string) (_ *batch, due time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.apart -= len(text) + countedBytes; p.apart >= 0 {
		return &batch{text: text, nonce: rand.Text()}, time.Now()
	}
	now, all := time.Now(), token.WithoutKeys(token.Merge(p.last.text, text))
	if now.Before(p.last.due) || all == p.last.text && onlySeen(all) {
		p.last.text = all
		return p.last, p.last.due
	}
	next := &batch{text: text, nonce: rand.Text(), due: now}
	if sent := slices.Collect(maps.Keys(p.last.cookies())); slices.ContainsFunc(sent, func(name string) bool { return had[name] == "" }) {
		sent = append(sent, p.last.replaces...)
		next.text, next.replaces = all, sent[:min(len(sent), maxReplaces)]
		next.due = now.Add(max(0, batchInterval-now.Sub(p.last.due)))
	}
	p.last = next
	return next, next.due
}

// cookies returns their values by name.
func (b *batch) cookies() map[string]string {
	cookies := map[string]string{}
	if b.text == "" {
		return cookies
	}
	for _, value := range token.Split(b.text, maxCookieBytes) {
		if onlySeen(value) {
			cookies[cookieName(value)] = value // which other processes' responses may share
		} else {
			cookies[cookieName(value+b.nonce)] = value
		}
	}
	return cookies
}
