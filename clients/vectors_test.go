// Package clients_test checks the vectors that the other languages' packages are tested with.
package clients_test

import (
	"encoding/hex"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/freshettest"
	"github.com/freshet/freshet/internal/edge/wire"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/read"
	"github.com/freshet/freshet/internal/model/token"
)

func vectors[T any](t *testing.T, name string) (list []T) {
	t.Helper()
	var file map[string]json.RawMessage
	text, err := os.ReadFile("testdata/vectors.json")
	if err == nil {
		err = json.Unmarshal(text, &file)
	}
	if err == nil {
		err = json.Unmarshal(file[name], &list)
	}
	if err != nil || len(list) == 0 {
		t.Fatalf("no %s: %v", name, err)
	}
	return list
}

func TestSlots(t *testing.T) {
	for _, v := range vectors[struct {
		Key  string
		Slot keyspace.Slot
	}](t, "slots") {
		if got := keyspace.SlotOf([]byte(v.Key)); got != v.Slot {
			t.Errorf("%+v: got %d", v, got)
		}
	}
}

func TestFrames(t *testing.T) {
	type frame struct {
		ID                    wire.ID
		Mode                  read.Mode
		Status                read.Status
		Lot                   read.Lot
		Wait                  int `json:"wait_ms"`
		Fresh                 int `json:"fresh_ms"`
		Key, Token, Text, Hex string
	}
	for _, v := range vectors[frame](t, "gets") {
		get := wire.Get{ID: v.ID, Mode: v.Mode, Wait: time.Duration(v.Wait) * time.Millisecond, Key: []byte(v.Key), Token: []byte(v.Token), Lot: v.Lot}
		if got := hex.EncodeToString(wire.AppendGet(nil, &get)); got != v.Hex {
			t.Errorf("%+v: got %s", v, got)
		}
	}
	for _, v := range vectors[frame](t, "answers") {
		answer := wire.Answer{ID: v.ID, Status: v.Status, Fresh: time.Duration(v.Fresh) * time.Millisecond, Token: []byte(v.Token), Row: []byte(v.Text), Reason: v.Text}
		if got := hex.EncodeToString(wire.AppendAnswer(nil, &answer)); got != v.Hex {
			t.Errorf("%+v: got %s", v, got)
		}
	}
}

func TestStrictParts(t *testing.T) {
	for _, v := range vectors[struct {
		Held, Part string
		Now        int64 `json:"unix_ms"`
	}](t, "strict_parts") {
		if got := token.AfterDirectRead(v.Held, time.UnixMilli(v.Now)); got != v.Part {
			t.Errorf("%+v: got %s", v, got)
		}
	}
}

func TestSessions(t *testing.T) {
	type step struct {
		Add, Begin, Answer, Lost, Token string
		Repeat                          bool
		Holds                           []string
	}
	for _, v := range vectors[struct {
		Name  string
		Steps []step
	}](t, "sessions") {
		var session token.Session
		sent := map[string]token.Sent{}
		for i, s := range v.Steps {
			switch {
			case s.Begin != "":
				sent[s.Begin] = session.Begin()
			case s.Lost != "":
				session.Forget(sent[s.Lost], []byte(s.Token))
			case s.Answer != "":
				if stands := session.Advance(sent[s.Answer], []byte(s.Token)); stands == s.Repeat {
					t.Errorf("%s, step %d: the answer stands: %t", v.Name, i, stands)
				}
			default:
				if err := session.Add(s.Add); err != nil {
					t.Fatal(err)
				}
			}
			if s.Holds != nil && session.Text() != strings.Join(s.Holds, ",") {
				t.Errorf("%s, step %d: it holds %q", v.Name, i, session.Text())
			}
		}
	}
}

func respond(t *testing.T, method, sent string, headers map[string]string) http.Header {
	request, response := httptest.NewRequestWithContext(t.Context(), method, "/", nil), httptest.NewRecorder()
	request.Header.Set(freshet.TokenHeader, sent)
	freshettest.New(t).Client.Middleware(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		for name, value := range headers {
			w.Header().Set(name, value)
		}
	})).ServeHTTP(response, request)
	return response.Header()
}

func TestDigests(t *testing.T) {
	for _, v := range vectors[struct{ Token, Digest string }](t, "digests") {
		if got := respond(t, http.MethodPost, v.Token, nil).Get("Freshet-Token-Replaces"); got != v.Digest {
			t.Errorf("%+v: got %s", v, got)
		}
	}
}

func TestResponses(t *testing.T) {
	const keyed = "f1.2.1.1.300.dHJpcHM6NDI"
	for _, v := range vectors[struct {
		Method  string
		Headers map[string]string
		Shared  bool
	}](t, "responses") {
		if got := respond(t, v.Method, keyed, v.Headers).Get(freshet.TokenHeader); (got != keyed) != v.Shared {
			t.Errorf("%+v: got %s", v, got)
		}
	}
}
