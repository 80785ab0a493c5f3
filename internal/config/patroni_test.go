package config

import (
	"strings"
	"testing"
)

func TestCredentialsGoOnlyToHostsThatTheFileAllows(t *testing.T) {
	node, err := Parse("f.yaml", []byte(`tables: [t]
patroni: {hosts: ["*.db.example", 10.1.0.0/16, "fd00::/8", spare]}
shards: [{patroni: ["pg1:8008"], url: "postgres://u@/app?sslmode=require", fill_port: 6432}]`))
	if err != nil {
		t.Fatal(err)
	}
	p := node.Spec.Shards[0].Patroni
	for host, allowed := range map[string]bool{
		"PG1": true, "spare": true, "a.b.db.example": true, "10.1.2.3": true, "fd00::1": true,
		"pg2": false, "xspare": false, "evildb.example": false, "a.db.example.org": false, "10.2.0.1": false, "localhost": false,
		"other,a.db.example": false, "/tmp/a.db.example": false, "other/?x=.db.example": false, "": false,
	} {
		if _, err := p.Member("m", host, 5432); (err == nil) != allowed {
			t.Errorf("host %q: %v", host, err)
		}
	}
	want := Member{Name: "m", URL: "postgres://u@[fd00::1]:5433/app?sslmode=require", FillURL: "postgres://u@[fd00::1]:6432/app?sslmode=require"}
	cluster := Spec{Shards: []Shard{{Patroni: p, Members: []Member{want}}}}
	if m, _ := p.Member("m", "fd00::1", 5433); m != want || node.Spec.Following(cluster).Shards[0].Members[0] != want {
		t.Errorf("the member is %+v", m)
	}
}

func TestMistakesAboutPatroniNameTheirFix(t *testing.T) {
	const shard = `shards: [{patroni: [a], url: "postgres://u@/d"}]` + "\n"
	for text, want := range map[string]string{
		`shards: [{patroni: [a]}]`:                                          "postgres://freshet@/app",
		`shards: [{patroni: [], url: "postgres://u@/d"}]`:                   "1 to 8 addresses",
		`shards: [{patroni: [a], url: "postgres://u:hunter2@/d"}]`:          "database.password",
		`shards: [{patroni: [a], url: "postgres://u@/d?hostaddr=1.2.3.4"}]`: "hostaddr",
		`shards: [{patroni: ["u:hunter2@a"], url: "postgres://u@/d"}]`:      "patroni.password",
		`shards: [&s {patroni: [a], url: "postgres://u@/d"}, *s]`:           "the same as shards[0].patroni[0]",
		`shards: [{url: "postgres://u@a/d", scope: s}]`:                     "only with patroni",
		shard + "interlock: off":                                            "needs the interlock",
		shard + `patroni: {hosts: ["*"]}`:                                   "a network such as",
		shard + `patroni: {hosts: ["*.0.1"]}`:                               "a network such as",
		shard + "patroni: {user: u, password: hunter2}":                     "in the clear",
	} {
		_, err := Parse("f.yaml", []byte("tables: [t]\n"+text))
		if err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("%s: %v", text, err)
		}
	}
}

func TestAFileInheritsNoMembersThatWereFoundUnderAnotherScope(t *testing.T) {
	under := func(scope string, members ...Member) Spec {
		return Spec{Shards: []Shard{{Members: members, Patroni: &Patroni{APIs: []string{"http://pg:8008"}, Scope: scope, URL: "postgres://freshet@/app"}}}}
	}
	for _, c := range []struct {
		was, is  string
		inherits bool
	}{{"blue", "blue", true}, {"blue", "", true}, {"blue", "green", false}, {"", "green", false}} {
		members := under(c.is).Following(under(c.was, Member{Name: "pg1", URL: "postgres://freshet@pg1:5432/app"})).Shards[0].Members
		if len(members) > 0 != c.inherits {
			t.Errorf("from scope %q to %q, the members are %v", c.was, c.is, members)
		}
	}
}
