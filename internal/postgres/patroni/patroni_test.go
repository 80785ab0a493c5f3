package patroni

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

func saying(text string) http.HandlerFunc {
	return func(reply http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(reply, text) }
}

func serve(t *testing.T, handler http.Handler) string {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server.URL
}

func TestNoFirstListIsMadeOfABadAnswer(t *testing.T) {
	elsewhere := serve(t, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("a redirect was followed") }))
	for want, handler := range map[string]http.HandlerFunc{
		"lists no members":  saying("<html>"),
		"lists 100 members": saying(`{"members": [{}` + strings.Repeat(",{}", 99) + "]}"),
		"patroni.hosts":     saying(`{"members": [{"name": "a", "host": "other.invalid"}]}`),
		"leader key":        saying(`{"members": [{"name": "a"}]}`),
		"status 302":        http.RedirectHandler(elsewhere, http.StatusFound).ServeHTTP,
		"Timeout":           func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() },
		"over the limit": func(reply http.ResponseWriter, _ *http.Request) {
			for err := error(nil); err == nil; {
				_, err = reply.Write(make([]byte, 4096))
			}
		},
	} {
		spec := config.Spec{Shards: []config.Shard{{Patroni: &config.Patroni{APIs: []string{serve(t, handler)}}}}}
		if _, err := Complete(t.Context(), &config.Node{}, spec); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want %q, got %v", want, err)
		}
	}
}

func TestPatroniIsAskedWithTheFilesAuthorityAndPassword(t *testing.T) {
	server := httptest.NewTLSServer(http.HandlerFunc(func(reply http.ResponseWriter, request *http.Request) {
		if user, password, _ := request.BasicAuth(); user == "u" && password == "p" {
			saying(`{"members": [{"name": "a", "role": "leader", "host": "127.0.0.1", "lag": "unknown"}], "scope": "s"}`)(reply, request)
		}
	}))
	defer server.Close()
	p, login := &config.Patroni{APIs: []string{server.URL}, URL: "postgres://u@/d"}, config.PatroniLogin{User: "u", Password: "p"}
	if _, err := list(t.Context(), p, login, server.URL); err == nil {
		t.Error("an unknown authority was trusted")
	}
	login.TLS = server.Client().Transport.(*http.Transport).TLSClientConfig
	if l, err := list(t.Context(), p, login, server.URL); err != nil || l.leader != "a" || l.members[0].URL != "postgres://u@127.0.0.1:5432/d" {
		t.Errorf("got %+v, %v", l, err)
	}
}

func TestZonesFollowPatronisTags(t *testing.T) {
	for tags, want := range map[string]placement.Zone{`{"zone": "eu-1a"}`: "eu-1a", `{"zone": 2}`: "2", `{"zone": ["a"]}`: "", `{"nosync": true}`: ""} {
		api := serve(t, saying(`{"members": [{"name": "a", "role": "leader", "host": "127.0.0.1", "tags": `+tags+`}]}`))
		p := &config.Patroni{APIs: []string{api}, URL: "postgres://u@/d"}
		shard := config.Shard{Patroni: p, Members: []config.Member{{Name: "a", URL: "postgres://u@127.0.0.1:5432/d", Zone: "old"}}}
		members, err := new(Finder).Next(t.Context(), &config.Node{}, shard, protocol.Record{})
		if err != nil || len(members) != 1 || members[0].Zone != want {
			t.Fatalf("tags %s gave %+v, %v", tags, members, err)
		}
		shard.Members = members
		reloaded := config.Spec{Shards: []config.Shard{{Patroni: p}}}.Following(config.Spec{Shards: []config.Shard{shard}})
		if again, err := new(Finder).Next(t.Context(), &config.Node{}, reloaded.Shards[0], protocol.Record{}); again != nil || err != nil {
			t.Errorf("tags %s gave another change after a reload: %+v, %v", tags, again, err)
		}
	}
}

func TestWhichChangesAreMade(t *testing.T) {
	member := func(name, host string) config.Member { return config.Member{Name: name, URL: "postgres://" + host} }
	standby := server{system: 7, timeline: 2, started: "new"}
	arrives := func(c *comparison, name, host string, s server) {
		c.omitted, c.newcomers, c.arriving = nil, []config.Member{member(name, host)}, []server{s}
	}
	promoted := server{system: 7, timeline: 3, started: "new", primary: true}
	for want, change := range map[string]func(*comparison){
		"[a@a b@b]":             func(*comparison) {},
		"[a@a b@b c@c d@d]":     func(c *comparison) { arrives(c, "d", "d", standby) },
		"[a@a b@b c@d]":         func(c *comparison) { arrives(c, "c", "d", standby) },
		"[a@a b@b d@c]":         func(c *comparison) { arrives(c, "d", "c", standby) },
		"[a@a c@b b@c]":         func(c *comparison) { arrives(c, "b", "c", standby) },
		"[a@a b@b c@c e@e]":     func(c *comparison) { arrives(c, "e", "e", promoted); c.leader = "e" },
		"nor a standby":         func(c *comparison) { arrives(c, "e", "e", promoted) },
		"at its old address":    func(c *comparison) { arrives(c, "b", "d", standby) },
		"old address must stay": func(c *comparison) { arrives(c, "c", "d", standby); c.record.Seal = 0 },
		"replication slot of b": func(c *comparison) { arrives(c, "d", "b", server{system: 7, slot: "b"}) },
		"member c is not added yet: synchronous_standby_names": func(c *comparison) {
			c.known[0].synchronous = []string{"c"}
			arrives(c, "c", "a", c.known[0])
		},
		"is not that standby": func(c *comparison) {
			c.shard.Acks, c.known[0].synchronous = config.AcksQuorum, []string{"c"}
			arrives(c, "c", "d", server{system: 7, started: "new", slot: "d"})
		},
		"[a@a b@b c@c D-1+@d]": func(c *comparison) {
			c.shard.Acks, c.known[0].synchronous = config.AcksQuorum, []string{"D-1+"}
			arrives(c, "D-1+", "d", server{system: 7, started: "new", slot: "d_1u0043"})
		},
		"[a:5432@a b@b c@c a@d]": func(c *comparison) {
			c.known[0] = c.known[2]
			arrives(c, "a", "d", promoted)
		},
		"would end its mark":     func(c *comparison) { c.shard.Members[2].Out = true },
		"the only replica":       func(c *comparison) { c.shard.Members[1].Out = true },
		"is in doubt":            func(c *comparison) { c.record.Doubted = true },
		"does not answer as one": func(c *comparison) { c.record.Server = "c:5432" },
		"prepared transaction":   func(c *comparison) { c.known[0].tight = false },
		"standby_names has it":   func(c *comparison) { c.known[0].synchronous = []string{"*"} },
		"needs 2 members":        func(c *comparison) { c.shard.Acks, c.shard.Members[1].Out = config.AcksQuorum, true },
	} {
		c := comparison{
			shard:  config.Shard{Patroni: &config.Patroni{}, Members: []config.Member{member("a", "a"), member("b", "b"), member("c", "c")}},
			record: protocol.Record{Server: "a:5432", History: wal.History{System: wal.SystemOf(7, 5), Timeline: 2}, Seal: 1},
			known: []server{
				{system: 7, timeline: 2, started: "a", primary: true, tight: true}, {system: 7, timeline: 2, started: "b"}, {err: errors.New("down")},
			},
			leader: "a", omitted: []int{2},
		}
		change(&c)
		next, err := c.step()
		var listed []string
		for _, m := range next {
			host, _ := m.HostPort()
			listed = append(listed, m.Name+"@"+host)
		}
		if got := fmt.Sprint(listed, err); !strings.Contains(got, want) {
			t.Errorf("want %s, got %s", want, got)
		}
	}
}

func TestWhoTakesThePlaceOfAVacatedAddress(t *testing.T) {
	for name, change := range map[string]func(*comparison){
		"":                           func(*comparison) {},
		"the old address answers":    func(c *comparison) { c.known[0] = c.known[1] },
		"there is a second primary":  func(c *comparison) { c.known[1].primary = true },
		"it has an earlier timeline": func(c *comparison) { c.known[2].timeline = 1 },
		"another is a rival":         func(c *comparison) { c.record.Rivals = []string{"d:5432", "b:5432"} },
		"it is marked out":           func(c *comparison) { c.shard.Members[2].Out = true },
		"it is of another system":    func(c *comparison) { c.known[2].system = 1 << 50 },
	} {
		members := []config.Member{{Name: "a:5432", URL: "postgres://a"}, {Name: "b", URL: "postgres://b"}, {Name: "a", URL: "postgres://d"}}
		c := comparison{
			shard:  config.Shard{Patroni: &config.Patroni{}, Members: members},
			record: protocol.Record{Server: "a:5432", History: wal.History{System: 7, Timeline: 2}, Rivals: []string{"d:5432"}},
			known:  []server{{err: errors.New("down")}, {system: 7, timeline: 2}, {system: 7, timeline: 2, primary: true}},
		}
		if change(&c); (c.heir() != "") != (name == "") {
			t.Errorf("%s: the heir is %q", name, c.heir())
		}
	}
}

func TestAListIsConfirmedOnlyByEveryPatroni(t *testing.T) {
	noDatabase := httptest.NewServer(nil)
	defer noDatabase.Close()
	port := noDatabase.Listener.Addr().(*net.TCPAddr).Port
	answer := func(role, others string) string {
		return fmt.Sprintf(`{"members": [{"name": "a", "role": %q, "host": "127.0.0.1", "port": %d}%s]}`, role, port, others)
	}
	whole := answer("leader", "")
	for want, c := range map[string]struct{ second, scope string }{
		"<nil>":              {second: answer("leader", `, {"name": "b", "host": "127.0.0.1", "state": "creating replica"}`)},
		"lists no members":   {},
		"knows of no leader": {second: answer("replica", "")},
		"no member yet":      {second: answer("leader", `, {"name": "b", "host": "127.0.0.1"}`)},
		"patroni.hosts":      {second: answer("leader", `, {"name": "b", "host": "other.invalid"}`)},
		"cannot connect":     {second: whole, scope: "s"},
	} {
		p := &config.Patroni{APIs: []string{serve(t, saying(whole)), serve(t, saying(c.second))}, Scope: c.scope, URL: "postgres://u@/d?sslmode=disable"}
		m, err := p.Member("a", "127.0.0.1", port)
		if err == nil {
			err = Confirm(t.Context(), &config.Node{}, config.Shard{Patroni: p, Members: []config.Member{m}}, m.Server())
		}
		if !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("want %q, got %v", want, err)
		}
	}
}

func TestNoMembersHostGetsThePasswordInTheClear(t *testing.T) {
	for api, want := range map[string]int{"http://127.0.0.1:8008": 1, "https://127.0.0.1:8008": 2} {
		shard := config.Shard{Patroni: &config.Patroni{APIs: []string{api}, Hosts: []string{"b.invalid"}}, Members: []config.Member{{URL: "postgres://b.invalid"}}}
		if got := addresses(shard, config.PatroniLogin{User: "u", Password: "p"}, 0); len(got) != want {
			t.Errorf("it would ask %v", got)
		}
	}
}

func TestAnErrorQuotesLittleOfAnAnswer(t *testing.T) {
	api := serve(t, http.HandlerFunc(func(reply http.ResponseWriter, _ *http.Request) {
		if conn, _, err := http.NewResponseController(reply).Hijack(); err == nil {
			_, _ = io.WriteString(conn, strings.Repeat("x", 100_000)+"\r\n")
			_ = conn.Close()
		}
	}))
	if _, err := list(t.Context(), &config.Patroni{}, config.PatroniLogin{}, api); err == nil || len(err.Error()) > 500 {
		t.Errorf("the error has %d bytes", len(fmt.Sprint(err)))
	}
}
