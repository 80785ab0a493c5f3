package goclient_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"
	"unsafe"

	"github.com/jackc/pgx/v5"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/model/token"
)

const (
	onShard0 = "f1.0.1.1.a0"
	onShard1 = "f1.1.1.1.b0"
	onShard2 = "f1.2.1.1.c0"
)

func resume(t *testing.T, client *freshet.Client, token string) *freshet.Session {
	t.Helper()
	session, err := client.ResumeSession(token)
	if err != nil {
		t.Fatal(err)
	}
	return session
}

func TestASessionSendsItsTokenAndKeepsTheNext(t *testing.T) {
	c := newCluster(t, 1)
	c.nodes[0].behave(func(read *cache.Read, answer *cache.Answer) bool {
		answer.Row, answer.Token = answer.Token, []byte(onShard1)
		return true
	})
	session := resume(t, c.connect(freshet.Options{}), onShard0)
	if sent, err := session.Get(t.Context(), "t:1"); err != nil || string(sent) != onShard0 || session.Token() != onShard1 {
		t.Errorf("sent %q, kept %q, %v", sent, session.Token(), err)
	}
}

func TestAnAnswerKeepsWhatTheSessionGainedMeanwhile(t *testing.T) {
	c := newCluster(t, 1)
	c.nodes[0].behave(stall)
	session := resume(t, c.connect(freshet.Options{}), onShard0)
	done := make(chan error, 1)
	session.GetAsync(t.Context(), "t:1", func(_ freshet.Row, err error) { done <- err })
	caller := <-c.nodes[0].waiting
	if err := session.Add(onShard1); err != nil {
		t.Fatal(err)
	}
	caller.Answer(cache.Answer{Status: cache.Absent, Token: []byte(onShard2)})
	if err := <-done; err != nil || session.Token() != onShard1+","+onShard2 {
		t.Errorf("got %q, %v", session.Token(), err)
	}
}

func TestARefusalLeavesTheTokenAlone(t *testing.T) {
	c := newCluster(t, 1)
	c.nodes[0].behave(func(_ *cache.Read, answer *cache.Answer) bool {
		*answer = cache.Answer{Status: cache.Refused}
		return true
	})
	session := resume(t, c.connect(freshet.Options{}), onShard0)
	if _, err := session.Get(t.Context(), "t:1"); err == nil || session.Token() != onShard0 {
		t.Errorf("got %q, %v", session.Token(), err)
	}
}

func TestALostWriteIsReportedToTheReadsUnderWayAndNoLaterOne(t *testing.T) {
	c := newCluster(t, 3)
	for _, n := range c.nodes {
		n.behave(func(read *cache.Read, answer *cache.Answer) bool {
			if strings.Contains(string(read.Token), onShard0) {
				answer.Status, answer.Token = cache.Lost, []byte(onShard1)
			}
			return true
		})
	}
	session := resume(t, c.connect(freshet.Options{}), onShard0+","+onShard1)
	keys := []string{"t:1", "t:2", "t:3", "t:4", "t:5"}
	for _, result := range session.GetMany(t.Context(), keys) {
		if !errors.Is(result.Err, freshet.ErrWriteLost) {
			t.Errorf("a read that was sent with the lost position got %s, %v", result.Row, result.Err)
		}
	}
	if session.Token() != onShard1 {
		t.Errorf("the token is %q", session.Token())
	}
	for _, result := range session.GetMany(t.Context(), keys) {
		if result.Row == nil {
			t.Errorf("a later read got %v", result.Err)
		}
	}
}

func TestASessionStaysSmall(t *testing.T) {
	session := new(freshet.Client).NewSession()
	for i := range 1000 {
		key, _ := token.EncodeKey(nil, fmt.Append(nil, "trips:", i))
		if err := session.Add(fmt.Sprintf("f1.%d.1.1.%x.%s", i%4, i, key)); err != nil {
			t.Fatal(err)
		}
	}
	if size := unsafe.Sizeof(*session); size > 32 || len(session.Token()) > token.CompactBytes {
		t.Errorf("%d bytes, and a token of %d", size, len(session.Token()))
	}
}

func TestAMalformedTokenDoesNotPoisonASession(t *testing.T) {
	session := resume(t, new(freshet.Client), onShard0)
	if err := session.Add("f1.0.1.1.\r\n"); !errors.Is(err, freshet.ErrInvalid) || session.Token() != onShard0 {
		t.Errorf("got %q, %v", session.Token(), err)
	}
}

func TestMiddlewareCarriesTheSession(t *testing.T) {
	for name, respond := range map[string]func(http.ResponseWriter){
		"nothing":  func(http.ResponseWriter) {},
		"a body":   func(w http.ResponseWriter) { _, _ = w.Write([]byte("ok")) },
		"a status": func(w http.ResponseWriter) { w.WriteHeader(http.StatusCreated) },
		"a flush":  func(w http.ResponseWriter) { w.(http.Flusher).Flush() },
	} {
		handler := new(freshet.Client).Middleware(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if err := freshet.SessionFrom(r.Context()).Add(onShard1); err != nil {
				t.Error(err)
			}
			respond(w)
		}))
		for sent, want := range map[string]string{"": onShard1, onShard0: onShard0 + "," + onShard1, "rubbish": ""} {
			request, recorder := httptest.NewRequest(http.MethodGet, "/", nil), httptest.NewRecorder()
			request.Header.Set(freshet.TokenHeader, sent)
			handler.ServeHTTP(recorder, request)
			got := recorder.Result().Header.Get(freshet.TokenHeader)
			positions, unfinished := token.Without(got, (*token.Part).OfDirectRead), name == "a flush" && sent != "rubbish"
			if positions != want || (got != positions) != unfinished || (recorder.Code == http.StatusBadRequest) != (sent == "rubbish") {
				t.Errorf("writing %s after %q: status %d, token %q", name, sent, recorder.Code, got)
			}
		}
	}
}

// The node that holds the first read has not heard of the failover, and answers with the row that was discarded.
func TestNoRowOfALostLogFollowsTheReportOfItsLoss(t *testing.T) {
	c := newCluster(t, 1)
	c.nodes[0].behave(func(read *cache.Read, answer *cache.Answer) bool {
		if string(read.Key) == "t:lost" {
			answer.Status, answer.Token = cache.Lost, nil
		}
		return len(answer.Token) == 0
	})
	session, got := resume(t, c.connect(freshet.Options{Timeout: time.Minute}), onShard0), make(chan string, 1)
	session.GetAsync(t.Context(), "t:1", func(row freshet.Row, err error) { got <- fmt.Sprint(string(row), err) })
	late := <-c.nodes[0].waiting
	if _, err := session.Get(t.Context(), "t:lost"); !errors.Is(err, freshet.ErrWriteLost) {
		t.Fatal(err)
	}
	late.Answer(cache.Answer{Row: []byte(`{"discarded":true}`), Token: []byte(onShard0)})
	if row := <-got; row != rowOf("t:1")+"<nil>" || session.Token() != "" {
		t.Errorf("got %s, and the token %q", row, session.Token())
	}
}

// refusing is a database whose transactions cannot begin, because a read from Freshet has failed.
type refusing struct{}

func (refusing) BeginTx(context.Context, pgx.TxOptions) (pgx.Tx, error) {
	return nil, freshet.ErrRefused
}

func TestNoErrorOfAWriteIsRetryable(t *testing.T) {
	if err := new(freshet.Session).Write(t.Context(), refusing{}, nil); freshet.Retryable(err) || !errors.Is(err, freshet.ErrRefused) {
		t.Errorf("Retryable is %v for %v", freshet.Retryable(err), err)
	}
}
