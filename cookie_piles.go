package freshet

import (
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
	// A shorter cookie, such as a language or a consent, may be the same for many users.
	leastLoginBytes = 16
)

// piles is the process's, since a page's requests may pass several middlewares.
var piles = pileSet{byBrowser: map[[sha256.Size]byte]*pile{}}

type pileSet struct {
	mu        sync.Mutex
	byBrowser map[[sha256.Size]byte]*pile
}

// pile is what this process has lately sent one browser, and has not had back. Each new cookie
// has all of it and replaces the earlier ones, where overlapping responses would otherwise each leave their own.
type pile struct {
	mu   sync.Mutex
	last *batch
}

// batch is the cookie of some responses that leave together.
type batch struct {
	text, nonce string
	replaces    []string
	due         time.Time
}

// browserOf names the pile for a response's positions. To take one browser for two only costs cookies, and to take two for one only adds positions.
func browserOf(r *http.Request, text string) string {
	host, _, _ := net.SplitHostPort(r.RemoteAddr)
	place := fmt.Sprintf("%q %q %q %q", r.Host, host, r.Header.Values("X-Forwarded-For"), r.UserAgent())
	login := slices.Clone(r.Header.Values("Authorization"))
	for _, cookie := range r.Cookies() {
		if !strings.HasPrefix(cookie.Name, cookiePrefix) && len(cookie.Value) >= leastLoginBytes {
			login = append(login, cookie.Name, cookie.Value)
		}
	}
	if len(login) > 0 {
		return fmt.Sprintf("%s %q", place, login)
	}
	// Strangers can look alike, and none should be told of a loss on a shard that it never used.
	logs, _ := token.Parse(nil, []byte(text)) // A session's own token is well formed.
	for i := range logs {
		logs[i].Position.LSN = 0
	}
	return fmt.Sprintf("%s %q %s", place, r.Header.Values("Cookie"), token.Append(nil, logs))
}

func (ps *pileSet) of(browser string) *pile {
	key := sha256.Sum256([]byte(browser))
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if p := ps.byBrowser[key]; p != nil {
		return p
	}
	p := &pile{last: new(batch)}
	if len(ps.byBrowser) < maxPiles {
		ps.byBrowser[key] = p
		time.AfterFunc(pileLife, func() {
			ps.mu.Lock()
			defer ps.mu.Unlock()
			delete(ps.byBrowser, key)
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
	now, all := time.Now(), token.Merge(p.last.text, text)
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
