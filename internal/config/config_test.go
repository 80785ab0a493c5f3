package config

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/model/keyspace"
)

const minimal = `tables: [{name: trips}]
shards:
  - url: postgres://freshet@db/app
`

const withAuth = "auth: {read: r, fill: f, admin: a, peer: p}\n"

func parse(t *testing.T, text string) *Node {
	t.Helper()
	node, err := Parse("f.yaml", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return node
}

func TestMinimalFileGetsSafeDefaults(t *testing.T) {
	node := parse(t, minimal)
	const url = "postgres://freshet@db/app"
	want := Spec{
		Routing: keyspace.Routing{By: keyspace.Modulo, Buckets: 1},
		Tables:  []Table{{Name: "trips", Relation: "trips"}},
		Shards:  []Shard{{Acks: AcksPrimary, OriginLimit: 1000, Members: []Member{{Name: "s0m0", URL: url, FillURL: url}}}},
	}
	if !reflect.DeepEqual(node.Spec, want) {
		t.Errorf("got %+v", node.Spec)
	}
	if node.Listen != DefaultListen || node.Advertise != DefaultListen || node.Etcd != nil || node.Auth.Peer.First() == "" {
		t.Errorf("got %+v", node)
	}
}

func TestSpellingsOfOneFileAgree(t *testing.T) {
	want := parse(t, minimal).Spec
	for name, text := range map[string]string{
		"byte-order mark": "\ufeff" + minimal,
		"mark, comment":   "\ufeff# Freshet\n" + minimal,
		"CRLF":            strings.ReplaceAll(minimal, "\n", "\r\n"),
		"markers":         "---\n" + minimal + "---\n",
		"shorthands":      "tables: [trips]\nshards: [postgres://freshet@db/app]",
		"alias":           "tables: [{name: &t trips, relation: *t}]\nshards: [{members: [postgres://freshet@db/app]}]",
	} {
		if got := parse(t, text).Spec; !reflect.DeepEqual(got, want) {
			t.Errorf("%s: got %+v", name, got)
		}
	}
}

func TestALeadingZeroDoesNotMakeANumberOctal(t *testing.T) {
	spec := parse(t, minimal+"routing: {by: modulo, buckets: 0400}\norigin_limit: 0900").Spec
	if spec.Routing.Buckets != 400 || spec.Shards[0].OriginLimit != 900 {
		t.Errorf("got %+v", spec)
	}
}

func TestMistakesGetTheirLineAndCause(t *testing.T) {
	shard := func(text string) string { return "tables: [trips]\nshards:\n  - " + text + "\n" }
	for text, want := range map[string]string{
		"":                                  "is empty",
		"tables: [trips]":                   "line 1: shards: must list",
		minimal + "\tmemory: 1GB":           "line 4 is indented with a tab",
		"tables:\u00a0[trips]\nshards: []":  "line 1 has a no-break space",
		minimal + "---\nname: x":            "line 4: a second YAML document",
		minimal + "memroy: 1GB":             `line 4: unknown key "memroy"`,
		minimal + "tables: [a]":             "line 4: tables: is already set on line 1",
		minimal + "watch_memory: 200MB":     "line 4: watch_memory: is a part of memory",
		minimal + "memory: 256":             "line 4: memory: must be a size",
		minimal + "memory: 1,5GB":           "line 4: memory: must be a size",
		minimal + "origin_limit: 4,000":     "line 4: origin_limit: must be a whole number",
		minimal + "origin_limit: 4.000":     "line 4: origin_limit: must be a whole number",
		minimal + "origin_limit: 0":         "line 4: origin_limit: must be from 1",
		minimal + "acks: all":               "line 4: acks: must be primary or quorum",
		minimal + "acks: quorum":            "line 3: shards[0]: acks: quorum needs at least 2",
		minimal + "name: a/b":               "line 4: name: must be",
		minimal + "routing: {buckets: 0}":   "line 4: routing: buckets is 0",
		minimal + "listen: 7400":            "line 4: listen: must be HOST:PORT",
		minimal + "listen: 10.0.0.1:7400":   "line 4: listen: is not a loopback address",
		minimal + "http: ':7500'":           "line 4: http: is not a loopback address",
		minimal + "peer: cache1:7600":       "line 4: peer: is not a loopback address",
		minimal + "http: 127.0.0.1:7400":    "line 4: http: is the same address as listen",
		minimal + "tls:":                    "line 4: tls: has no value",
		minimal + "tls: {cert: c}":          "line 4: tls: needs both",
		minimal + "auth: {read: r}":         "line 4: auth.admin: is missing",
		minimal + "etcd: {endpoints: [a]}":  "line 4: etcd.endpoints[0]: must be a URL",
		minimal + "    members: [x]":        "line 3: shards[0]: has both",
		minimal + "  - postgres://u@DB/app": "line 4: shards[1].url: is the same database as shards[0].url",

		minimal + withAuth + "listen: 0.0.0.0:7400":                                     "line 5: listen: names no host",
		minimal + withAuth + "listen: 10.0.0.1:7400\netcd: {endpoints: ['http://e:1']}": "peer: is on loopback",
		minimal + "auth: {read: x, fill: x, admin: a}":                                  "auth.fill: is the same as auth.read",
		minimal + "database: {password: {env: FRESHET_TEST_UNSET}}":                     "FRESHET_TEST_UNSET is not set",
		minimal + "database:\n  password: ${PGPASSWORD}":                                "line 5: database.password: starts with $",
		minimal + "etcd: {endpoints: ['https://a:1', 'http://b:1']}":                    "endpoints[1]: with TLS",
		"tables: [a, a]\nshards: [postgres://db]":                                       `"a" is listed twice`,
		"tables: ['a:b']\nshards: [postgres://db]":                                      "tables[0].name: must be",
		"tables: [{name: a, columns: []}]\nshards: [postgres://db]":                     "columns: is empty",

		shard("url: host=db"):        "line 3: shards[0].url: must be a URL",
		shard("postgres://a,b/app"):  "names several hosts",
		shard("members: [{out: 2}]"): "out: must be true or false",

		shard("postgres://a/app?Password=hunter"):                               "must spell password in lower case",
		shard("postgres://a/app?SSLPassword=hunter"):                            "must not hold sslpassword",
		shard("postgres://a/app?password=x&hunter"):                             "is not a valid URL",
		shard("postgres://a/app?%20password=hunter"):                            "is not a valid URL",
		shard("postgres://u:/hun?ter@a/app"):                                    "is not a valid URL",
		shard("postgres://a/app?scram_client_key=&scram_client_key=hunter"):     "has scram_client_key",
		shard("postgres://a/app?host=b&host=b,c"):                               "names several hosts",
		shard("members: ['postgres:///app?host=a&host=b', 'postgres://b/app']"): "members[1].url: is the same database",

		shard("postgres://a/app?gssencmode=require"):                                "shards[0].url: has gssencmode=require",
		shard("members: ['postgres://a?hostaddr=10.0.0.1', 'postgres://10.0.0.1']"): "members[1].url: is the same database",

		shard("members:\n    - postgres://db/a\n    - postgres://db:5432/b"):               "line 5: shards[0].members[1].url: is the same server",
		shard("members: [{name: A, url: 'postgres://a'}, {name: a, url: 'postgres://b'}]"): `"a" is used twice`,
		shard("members: [{url: 'postgres://a', out: true}]"):                               "every member is out",

		shard("members: [{url: 'postgres://a', name: " + strings.Repeat("é", 64) + "}]"): "name: must be 1 to 63",
		"tables: [" + strings.Repeat("é", 129) + "]\nshards: ['postgres://a']":           "name: must be 1 to 128",
	} {
		if _, err := Parse("f.yaml", []byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q:\n got %v\nwant %s", text, err, want)
		}
	}
}

func TestASetUpDoesNotGuessTheRoutingThatAStoredFileLeftOut(t *testing.T) {
	const two = "tables: [trips]\nshards: [{url: 'postgres://a'}, {url: 'postgres://b'}]\n"
	path := filepath.Join(t.TempDir(), "f.yaml")
	for routing, stated := range map[string]bool{"": false, "routing: {buckets: 4}": false, "routing: {by: modulo}": true} {
		if by := parse(t, two+routing).Spec.Routing.By; by != "modulo" {
			t.Errorf("a node takes %q for %s", routing, by)
		}
		if err := os.WriteFile(path, []byte(two+routing), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := LoadSpec(path); stated != (err == nil) || !stated && !strings.Contains(err.Error(), "routing: must say") {
			t.Errorf("%q: got %v", routing, err)
		}
	}
}

func TestAURLsParametersMeanWhatTheyDoToLibpq(t *testing.T) {
	node := parse(t, "tables: [trips]\nshards: ['postgres://u@a/app?password=old&password=a+b;c&sslcrl=/x+y&']")
	if url := node.Spec.Shards[0].Members[0].URL; passwords(node, url) != "a+b;c" || url != "postgres://u@a/app?sslcrl=%2Fx%2By" {
		t.Errorf("got %s with the password %q", url, passwords(node, url))
	}
}

func TestPasswordsLeaveTheURLs(t *testing.T) {
	node := parse(t, `database: {password: hunter0}
tables: [trips]
shards:
  - members:
      - postgres://u:hunter%401@a/app?sslmode=require
      - {url: "postgres://u@b/app?password=hunter2&options=-c%20x", fill_url: "postgres://u:hunter3@pool/b"}
      - postgres://u@c/app
`+strings.ReplaceAll(withAuth, ": a,", ": hunter4,"))
	members := node.Spec.Shards[0].Members
	for url, want := range map[string]string{
		members[0].URL: "hunter@1", members[0].FillURL: "hunter@1", members[1].URL: "hunter2",
		members[1].FillURL: "hunter3", members[2].URL: "hunter0",
	} {
		if got := passwords(node, url); got != want {
			t.Errorf("password of %s is %q, want %q", url, got, want)
		}
	}
	if got := members[1].URL; got != "postgres://u@b/app?options=-c%20x" {
		t.Errorf("the rest of the URL became %s", got)
	}
	spec, _ := json.Marshal(node.Spec)
	auth, _ := json.Marshal(node.Auth)
	if shown := fmt.Sprintf("%s %s %+v %#v", spec, auth, node.Auth, node.Auth); strings.Contains(shown, "hunter") {
		t.Errorf("a secret shows in %s", shown)
	}
}

func TestMistakesDoNotQuoteSecrets(t *testing.T) {
	for _, text := range []string{
		minimal + "  - postgres://u:hunter%zz@b/app",
		minimal + "  - postgres://u:12/hunter@b/app",
		minimal + "  - postgres://u:12#hunter@b/app",
		minimal + "  - postgres://u:12?hunter@b/app",
		minimal + "  - postgres://u@b/app?sslpassword=hunter",
		minimal + "  - host=b password=hunter",
		minimal + "database: hunter",
		minimal + "database: {password:hunter}",
		minimal + "etcd: {endpoints: ['http://u:hunter@e:2379']}",
	} {
		if _, err := Parse("f.yaml", []byte(text)); err == nil || strings.Contains(err.Error(), "hunter") {
			t.Errorf("%q: %v", text, err)
		}
	}
}

func TestSecretsComeFromTheEnvironmentAndFromFilesBesideTheConfiguration(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, "freshet.yaml")
	for name, text := range map[string]string{
		path:                       minimal + "auth: {read: {env: FRESHET_TEST_READ}, fill: {file: fill}, admin: 0123}",
		filepath.Join(dir, "fill"): "\ufefffrom a file\r\n",
	} {
		if err := os.WriteFile(name, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := LoadSpec(path); err != nil {
		t.Errorf("the Spec alone should need no secret: %v", err)
	}
	t.Setenv("FRESHET_TEST_READ", "from the environment")
	node, err := Load(path)
	if err != nil {
		t.Fatal(err)
	}
	if a := node.Auth; a.Read.First() != "from the environment" || a.Fill.First() != "from a file" || a.Admin.First() != "0123" {
		t.Errorf("got %q, %q and %q", a.Read.First().Reveal(), a.Fill.First().Reveal(), a.Admin.First().Reveal())
	}
}

func TestWildcardListenersAdvertiseTheClientHost(t *testing.T) {
	self := parse(t, minimal+withAuth+"listen: :7400\nadvertise: cache1:7400\nhttp: 0.0.0.0:7500\npeer: '[::]:7600'").Self()
	if self.Addr != "cache1:7400" || self.HTTP != "cache1:7500" || self.Peer != "cache1:7600" {
		t.Errorf("got %+v", self)
	}
}

func FuzzParse(f *testing.F) {
	f.Add(minimal + withAuth)
	f.Add("tables: &a [*a]\nshards: [{members: [{url: 'postgres://u:p@h/d', out: no}]}]")
	f.Fuzz(func(t *testing.T, text string) {
		doc, file, err := decode("f.yaml", []byte(text))
		if err != nil {
			return
		}
		if spec, _ := doc.spec(file); doc.err() == nil {
			for _, shard := range spec.Shards {
				if _, password, _, err := splitURL(shard.Members[0].URL); err != nil || password != "" {
					t.Errorf("the Spec keeps a password or a bad URL: %q", shard.Members[0].URL)
				}
			}
		}
	})
}

func TestExampleFileDescribesAStore(t *testing.T) {
	if spec, err := LoadSpec("../../deploy/freshet.yaml"); err != nil || len(spec.Shards[0].Members) != 3 {
		t.Errorf("got %+v, %v", spec, err)
	}
}
