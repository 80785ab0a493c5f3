package web_test

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/model/token"
)

// realParts returns positions on 64 shards that have nothing in common.
func realParts(written bool, step int) (text string) {
	random := rand.New(rand.NewPCG(1, 0))
	for shard := range 64 {
		epoch, log, lsn := fmt.Sprint(100_000+random.IntN(79_999), "00000000100001"), 1<<31+2*random.IntN(1<<30), (4096+random.Uint64N(61440))<<48+8*random.Uint64N(1<<36)
		if written {
			log++
		} else {
			epoch = "100001"
		}
		text = token.Merge(text, fmt.Sprintf("f1.%d.%s.%d.%x", shard, epoch, log, lsn+uint64(8000*step)))
	}
	return text
}

func TestWritesAndReadsOf64ShardsPassAProxy(t *testing.T) {
	b, want := newBrowser("ana"), ""
	for step := range 6 {
		want = token.Merge(want, realParts(step%2 == 0, step))
		if b.receive(gaining(t, b.request(), want)); b.token() != want || len(b.request().Header.Get("Cookie")) > nginxLineBytes {
			t.Errorf("after step %d the browser has %d bytes: %.200q", step, len(b.request().Header.Get("Cookie")), b.token())
		}
	}
}

func TestSlowResponsesThatOverlapShareACookie(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const responses = 10
		b := newBrowser("ana")
		var all sync.WaitGroup
		for step := range responses {
			request, response := b.request(), httptest.NewRecorder()
			all.Go(func() {
				new(freshet.Client).CookieMiddleware(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					time.Sleep(time.Duration(1+step) * time.Minute)
					adding(t, realParts(false, step)).ServeHTTP(w, r)
				})).ServeHTTP(response, request)
				b.receive(response)
			})
		}
		all.Wait()
		if size := len(b.request().Header.Get("Cookie")); size > nginxLineBytes || b.token() != realParts(false, responses-1) {
			t.Errorf("the browser has %d bytes: %.200q", size, b.token())
		}
	})
}
