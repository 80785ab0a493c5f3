package goclient_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/origin"
)

func TestEachKeyOfAMultiGetHasItsOwnOutcome(t *testing.T) {
	c := newCluster(t, 3)
	statuses := map[string]cache.Status{"t:absent": cache.Absent, "t:refused": cache.Refused, "t:042": cache.Invalid}
	for _, n := range c.nodes {
		n.behave(func(read *cache.Read, answer *cache.Answer) bool {
			return answerWith(statuses[string(read.Key)], "the reason")(read, answer)
		})
	}
	got := c.connect(freshet.Options{}).GetMany(t.Context(), []string{"t:1", "t:absent", "t:refused", "t:042", strings.Repeat("k", 70000)})
	if string(got[0].Row) != rowOf("t:1") || got[0].Err != nil || got[1].Row != nil || got[1].Err != nil {
		t.Errorf("found and absent: %v", got[:2])
	}
	if err := got[2].Err; !errors.Is(err, freshet.ErrRefused) || !freshet.Retryable(err) || !strings.Contains(err.Error(), "the reason") {
		t.Errorf("refused: %v", err)
	}
	for _, result := range got[3:] {
		if !errors.Is(result.Err, freshet.ErrInvalid) || freshet.Retryable(result.Err) {
			t.Errorf("invalid: %v", result.Err)
		}
	}
}

func TestEachKindOfReadAsksForItsMode(t *testing.T) {
	c := newCluster(t, 1)
	c.nodes[0].behave(func(read *cache.Read, answer *cache.Answer) bool {
		answer.Row = []byte{byte(read.Mode)}
		return true
	})
	client := c.connect(freshet.Options{})
	session := client.NewSession()
	type get func(context.Context, string) (freshet.Row, error)
	async := func(start func(context.Context, string, freshet.Callback)) get {
		return func(ctx context.Context, key string) (freshet.Row, error) {
			done := make(chan freshet.Result, 1)
			start(ctx, key, func(row freshet.Row, err error) { done <- freshet.Result{Row: bytes.Clone(row), Err: err} })
			result := <-done
			return result.Row, result.Err
		}
	}
	for want, gets := range map[cache.Mode][]get{
		cache.Bounded: {client.Get, async(client.GetAsync)},
		cache.Session: {session.Get, async(session.GetAsync)},
		cache.Strict:  {client.GetStrict, session.GetStrict},
	} {
		for _, get := range gets {
			if row, err := get(t.Context(), "t:1"); err != nil || cache.Mode(row[0]) != want {
				t.Errorf("got mode %v, %v; want %d", row, err, want)
			}
		}
	}
}

func TestAWaitingReadEndsWithItsContextItsTimeoutOrItsClient(t *testing.T) {
	c := newCluster(t, 1)
	c.nodes[0].behave(stall)
	client := c.connect(freshet.Options{})

	ctx, cancel := context.WithCancel(t.Context())
	go func() { <-c.nodes[0].waiting; cancel() }()
	if _, err := client.Get(ctx, "t:1"); !errors.Is(err, context.Canceled) || freshet.Retryable(err) {
		t.Errorf("cancelled: %v", err)
	}
	go func() { <-c.nodes[0].waiting; client.Close() }()
	for range 2 {
		if _, err := client.Get(t.Context(), "t:1"); !errors.Is(err, freshet.ErrClosed) {
			t.Errorf("closed: %v", err)
		}
	}

	client = c.connect(freshet.Options{Timeout: 300 * time.Millisecond})
	if _, err := client.Get(t.Context(), "t:1"); !freshet.Retryable(err) || errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("timed out: %v", err)
	}
	ctx, cancel = context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	if _, err := client.Get(ctx, "t:1"); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("past the deadline: %v", err)
	}
}

// hasty is a context whose timer fires before the client's own clock reaches the deadline.
type hasty struct{ context.Context }

func (hasty) Deadline() (time.Time, bool) { return time.Now().Add(time.Minute), true }

func TestAMissedDeadlineIsRetryableOnlyIfTheClusterIsToBlame(t *testing.T) {
	c := newCluster(t, 1)
	c.nodes[0].behave(stall)
	// A node that has yet to reply is not in doubt before some hedging delays have passed.
	patient := c.connect(freshet.Options{Timeout: time.Hour, HedgeAfter: time.Hour})
	client := c.connect(freshet.Options{Timeout: time.Hour})
	expect := func(when string, client *freshet.Client, wait time.Duration, blame error) {
		ctx, cancel := context.WithTimeout(t.Context(), wait)
		defer cancel()
		if blame != nil {
			ctx = hasty{ctx}
		}
		_, err := client.Get(ctx, "t:1")
		if !errors.Is(err, context.DeadlineExceeded) || freshet.Retryable(err) != (blame != nil) || blame != nil && !errors.Is(err, blame) {
			t.Errorf("%s: %v", when, err)
		}
	}
	expect("before the read", client, 0, nil)
	expect("while the node holds the read", client, 500*time.Millisecond, freshet.ErrRefused)
	c.nodes[0].pause(t)
	expect("before an answer is due", patient, 5*time.Millisecond, nil)
	expect("while the node is silent", patient, 500*time.Millisecond, freshet.ErrUnavailable)
}

func TestWaitingReadsHoldUpNoHitUntilTheLimit(t *testing.T) {
	c := newCluster(t, 1)
	c.nodes[0].behave(func(read *cache.Read, _ *cache.Answer) bool { return string(read.Key) != "t:slow" })
	client := c.connect(freshet.Options{MaxReads: 2})
	client.GetAsync(t.Context(), "t:slow", func(freshet.Row, error) {})
	<-c.nodes[0].waiting
	mustRead(t, client, "t:1")

	client.GetAsync(t.Context(), "t:slow", func(freshet.Row, error) {})
	if _, err := client.Get(t.Context(), "t:1"); !errors.Is(err, freshet.ErrOverloaded) || !freshet.Retryable(err) {
		t.Errorf("past the limit: %v", err)
	}
}

func TestBigRowsMoveToAConnectionOfTheirOwn(t *testing.T) {
	c := newCluster(t, 1)
	big := bytes.Repeat([]byte("x"), origin.MaxRowBytes)
	c.nodes[0].behave(func(read *cache.Read, answer *cache.Answer) bool {
		if string(read.Key) == "t:big" {
			answer.Row = big
		}
		return true
	})
	client := c.connect(freshet.Options{})
	defer keepReading(t, client)()
	readBig := func() {
		if row, err := client.Get(t.Context(), "t:big"); err != nil || !bytes.Equal(row, big) {
			t.Fatalf("got %d bytes, %v", len(row), err)
		}
	}
	await(t, "a second connection", func() bool { readBig(); return c.nodes[0].server.Stats().Connections == 2 })
	readBig()
}

// readInBursts keeps the client busy enough to linger, and ends each burst with silence.
func readInBursts(t *testing.T, client *freshet.Client) {
	for range 10 {
		var reads sync.WaitGroup
		for i := range 3000 {
			key := fmt.Sprint("trips:", i)
			reads.Add(1)
			client.GetAsync(t.Context(), key, func(row freshet.Row, err error) {
				defer reads.Done()
				if err != nil || string(row) != rowOf(key) {
					t.Errorf("%s: got %s, %v", key, row, err)
				}
			})
			for start := time.Now(); time.Since(start) < 5*time.Microsecond; {
				runtime.Gosched()
			}
		}
		reads.Wait()
	}
}

func TestEveryReadOfABurstGetsItsOwnRow(t *testing.T) {
	readInBursts(t, newCluster(t, 3).connect(freshet.Options{}))
}

func TestConnectSaysWhatIsWrong(t *testing.T) {
	c := newCluster(t, 1, func(c *cluster) { c.auth = config.Auth{Read: config.Secrets{"right"}} })
	for name, test := range map[string]struct {
		options   freshet.Options
		mentions  string
		retryable bool
	}{
		"no address":     {freshet.Options{}, "Addrs", false},
		"no port":        {freshet.Options{Addrs: []string{"localhost"}}, "host:port", false},
		"no password":    {freshet.Options{Addrs: []string{c.nodes[0].Addr}}, "Options.Password", false},
		"wrong password": {freshet.Options{Addrs: []string{c.nodes[0].Addr}, Password: "hunter2"}, "Options.Password", false},
		"no node":        {freshet.Options{Addrs: []string{c.add().Addr}}, "refused", true},
	} {
		_, err := freshet.Connect(t.Context(), test.options)
		if err == nil || !strings.Contains(err.Error(), test.mentions) || freshet.Retryable(err) != test.retryable || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestTLSIsVerified(t *testing.T) {
	// This server only lends its certificate.
	lender := httptest.NewTLSServer(http.NotFoundHandler())
	lender.Close()
	c := newCluster(t, 2, func(c *cluster) {
		c.tls, c.auth = &tls.Config{Certificates: lender.TLS.Certificates}, config.Auth{Read: config.Secrets{"secret"}}
	})
	trusting := lender.Client().Transport.(*http.Transport).TLSClientConfig
	readInBursts(t, c.connect(freshet.Options{TLS: trusting, Password: "secret"}))

	_, err := freshet.Connect(t.Context(), freshet.Options{Addrs: []string{c.nodes[0].Addr}, TLS: &tls.Config{}, Password: "secret"})
	if _, ok := errors.AsType[*tls.CertificateVerificationError](err); !ok || freshet.Retryable(err) {
		t.Errorf("an unknown authority: %v", err)
	}
}

func TestDecodeKeepsAbsenceErrorsAndBigNumbers(t *testing.T) {
	if got, err := freshet.Decode[map[string]any](freshet.Row(`{"id":9007199254740993}`), nil); err != nil || (*got)["id"] != json.Number("9007199254740993") {
		t.Errorf("got %v, %v", got, err)
	}
	if got, err := freshet.Decode[struct{}](nil, nil); got != nil || err != nil {
		t.Errorf("absent: %v, %v", got, err)
	}
	if _, err := freshet.Decode[struct{}](nil, freshet.ErrRefused); !errors.Is(err, freshet.ErrRefused) {
		t.Errorf("refused: %v", err)
	}
	if _, err := freshet.Decode[struct{ ID int }](freshet.Row(`{"id":"x"}`), nil); err == nil {
		t.Error("a string was decoded as a number")
	}
}

func TestDecodeNamesTheKeyAndTheColumnThatItCannotFill(t *testing.T) {
	client := newCluster(t, 1).connect(freshet.Options{})
	type trip struct {
		Key       string
		DeletedAt *time.Time
	}
	for _, result := range client.GetMany(t.Context(), []string{"trips:42", "trips:42"}) {
		_, err := freshet.Decode[trip](result.Row, result.Err)
		if err == nil || !strings.Contains(err.Error(), `decode "trips:42"`) || !strings.Contains(err.Error(), `"deleted_at"`) {
			t.Error(err)
		}
	}
}

func TestObserveSeesHowEveryReadEnds(t *testing.T) {
	c := newCluster(t, 1)
	c.nodes[0].behave(func(read *cache.Read, _ *cache.Answer) bool { return string(read.Key) != "t:slow" })
	seen := make(chan freshet.Observation, 1)
	client := c.connect(freshet.Options{Observe: func(o freshet.Observation) { seen <- o }})
	const held = 20 * time.Millisecond
	go func() {
		caller := <-c.nodes[0].waiting
		time.Sleep(held)
		caller.Answer(cache.Answer{Status: cache.Refused})
	}()
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	for key, ctx := range map[string]context.Context{"t:1": t.Context(), "t:slow": t.Context(), "t:cancelled": cancelled} {
		_, err := client.Get(ctx, key)
		o, slow := <-seen, key == "t:slow"
		if o.Key != key || o.Context != ctx || !errors.Is(o.Err, err) || (err == nil) != (key == "t:1") || o.Waited != slow || slow && o.Took < held {
			t.Errorf("%s ended with %v, and was seen as %+v", key, err, o)
		}
	}
}

func TestAnAsynchronousMultiGetCallsBackOnceForEachKey(t *testing.T) {
	client := newCluster(t, 3).connect(freshet.Options{})
	keys := []string{"t:1", "t:2", "t:1", "t:3"}
	for _, start := range []func(context.Context, []string, freshet.ManyCallback){client.GetManyAsync, client.NewSession().GetManyAsync} {
		var reads sync.WaitGroup
		rows := make([]string, len(keys))
		reads.Add(len(keys))
		start(t.Context(), keys, func(i int, row freshet.Row, _ error) {
			rows[i] += string(row)
			reads.Done()
		})
		reads.Wait()
		for i, key := range keys {
			if rows[i] != rowOf(key) {
				t.Errorf("%s: got %s", key, rows[i])
			}
		}
	}
}

// Blocking gets reuse their waiters, so a result must never reach a later caller.
func TestBlockingGetsEachHaveTheirOwnOutcomeHoweverTheyEnd(t *testing.T) {
	c := newCluster(t, 2)
	for _, n := range c.nodes {
		n.behave(func(read *cache.Read, _ *cache.Answer) bool { return string(read.Key) != "t:stalled" })
	}
	client := c.connect(freshet.Options{Timeout: time.Minute})
	var callers sync.WaitGroup
	for caller := range 100 {
		callers.Go(func() {
			for i := range 20 {
				key := fmt.Sprint("t:", caller*20+i)
				row, err := client.Get(t.Context(), key)

				ctx, cancel := context.WithTimeout(t.Context(), time.Duration(i%3)*time.Millisecond)
				if late, err := client.Get(ctx, "t:stalled"); late != nil || !errors.Is(err, context.DeadlineExceeded) {
					t.Errorf("a stalled read returned %q, %v", late, err)
				}
				cancel()
				if err != nil || string(row) != rowOf(key) {
					t.Errorf("%s returned %q, %v", key, row, err)
				}
			}
		})
	}
	callers.Wait()
}

func TestTheLargestOptionsMeanNoLimit(t *testing.T) {
	for name, options := range map[string]freshet.Options{
		"Timeout":    {Timeout: math.MaxInt64, HedgeAfter: time.Hour},
		"HedgeAfter": {HedgeAfter: math.MaxInt64},
		"MaxReads":   {MaxReads: math.MaxInt, HedgeAfter: time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 2)
			for _, n := range c.nodes {
				n.behave(stall)
			}
			client := c.connect(options)
			client.GetAsync(t.Context(), "t:1", func(freshet.Row, error) {})
			time.Sleep(200 * time.Millisecond)
			if stats := client.Stats(); stats.Failed+stats.Hedges+stats.Retries > 0 || stats.Nodes != 2 {
				t.Errorf("got %+v", stats)
			}
		})
	}
}

func TestStatsCountTheReadsThatFailAtOnce(t *testing.T) {
	client := newCluster(t, 1).connect(freshet.Options{})
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	_, _ = client.Get(ended, "t:1")
	_, _ = client.Get(t.Context(), strings.Repeat("t", 1<<16))
	client.Close()
	client.GetMany(t.Context(), []string{"t:1", "t:2"})
	if stats := client.Stats(); stats.Reads != 4 || stats.Failed != 4 {
		t.Errorf("got %+v", stats)
	}
}
