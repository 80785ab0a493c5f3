package config_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/config/tlstest"
)

const (
	store = "tables: [trips]\nshards: [postgres://freshet@db/app]\n"
	auth  = "auth: {read: r, fill: f, admin: a, peer: p}\n"
)

func mustParse(t *testing.T, text string) *config.Node {
	t.Helper()
	node, err := config.Parse("f.yaml", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return node
}

func TestEverySecretOfAListGivesItsRight(t *testing.T) {
	a := mustParse(t, store+"auth: {read: [new, {value: old}], fill: f, admin: [a], metrics: m}").Auth
	reader := config.MayWatch | config.MayExplain | config.MayRead
	for shown, want := range map[string]config.Rights{"new": reader, "old": reader, "m": config.MayWatch, "": 0, "newold": 0} {
		if got := a.Grants(shown); got != want {
			t.Errorf("%q gives %b, want %b", shown, got, want)
		}
	}
}

func TestCommandsReadASharedFileWithoutANodesEnvironment(t *testing.T) {
	path := filepath.Join(t.TempDir(), "f.yaml")
	const shared = store + auth + "name: x-${NO_NAME}\nzone: ${NO_NAME}\nlisten: ':7401'\nlocal: /run/${NO_NAME}\n"
	write(t, path, shared)
	if node, err := config.LoadShared(path); err != nil || len(node.Auth.Admin) == 0 {
		t.Errorf("got %+v, %v", node, err)
	}
	write(t, path, shared+"memory: plenty\n")
	if _, err := config.LoadShared(path); err == nil || strings.Contains(err.Error(), "NO_NAME") {
		t.Errorf("got %v, want only the mistake in memory", err)
	}
}

func TestNamesAndAddressesComeFromTheEnvironmentOrFlags(t *testing.T) {
	t.Setenv("POD_NAME", "cache-7f9")
	t.Setenv("POD_IP", "10.1.2.3")
	t.Setenv("POD_IP6", "fd00::3")
	t.Setenv("POD_ADDR", "10.1.2.3:9")
	const open = store + auth + "name: x-${POD_NAME}\nlisten: ':7401'\n"
	for stated, want := range map[string]string{
		"${POD_IP}:7400": "10.1.2.3:7400", "{env: POD_IP}": "10.1.2.3:7401", "{env: POD_ADDR}": "10.1.2.3:9",
		"${POD_IP6}:7400": "[fd00::3]:7400", "{env: POD_IP6}": "[fd00::3]:7401", "${POD_NAME}.cache:7400": "cache-7f9.cache:7400",
	} {
		if node := mustParse(t, open+"advertise: "+stated); node.Advertise != want || node.Name != "x-cache-7f9" {
			t.Errorf("%s gave %s at %s, want %s", stated, node.Name, node.Advertise, want)
		}
	}

	path := filepath.Join(t.TempDir(), "f.yaml")
	write(t, path, open)
	node, err := config.Flags{Name: "flagged", Advertise: "h:1"}.Load(path)
	if err != nil || node.Name != "flagged" || node.Advertise != "h:1" {
		t.Fatalf("got %+v, %v", node, err)
	}
	if _, ignored, err := node.Reread(); err != nil || ignored != nil {
		t.Errorf("a reload forgot the flags: %q, %v", ignored, err)
	}
}

func TestMistakesOfARollout(t *testing.T) {
	own := tlstest.New(t)
	for text, want := range map[string]string{
		"advertise: ${FRESHET_TEST_UNSET}:7400":                       "FRESHET_TEST_UNSET is not set",
		"advertise: $POD_IP:7400":                                     "advertise: must be HOST:PORT",
		"advertise: $(POD_IP):7400":                                   "advertise: must be HOST:PORT",
		"auth: {read: [], fill: f, admin: a}":                         "auth.read: must be a secret",
		"auth: {read: [x, f], fill: f, admin: a}":                     "auth.fill: is the same as auth.read",
		"auth: {metrics: m}":                                          "auth.read: is missing",
		"tls: " + tlstest.Until(t, time.Now().Add(-time.Hour)).YAML(): "tls.cert: expired on",
		fmt.Sprintf("tls: {cert: %q, key: %q, ca: %q}", own.Cert, own.Key, tlstest.New(t).Cert): "tls.cert: is not accepted under tls.ca",
		withServerName("tls: "+tlstest.New(t).YAML(), "other"):                                  "tls.server_name: is not among",
		"database:\n  password: *Hunter2":                                                       "line 4: a value that starts with *",
		"database: {password: a,Hunter2}":                                                       "unknown key;",
		"database:\n  password: {Hunter2}":                                                      "unknown key;",
		"database:\n  password: {Hunter2: x}":                                                   "unknown key;",
		"database:\n  password: {env: Hunter2}":                                                 "env must name",
		"database:\n  password: !Hunter2":                                                       "database.password",
		"database:\n  password: &Hunter2":                                                       "database.password",
		"database:\n  password: @Hunter2":                                                       "line 4",
		"database:\n  password: [[Hunter2]]":                                                    "database.password",
		"tls: {cert: c, key: '-----BEGIN PRIVATE KEY----- Hunter2'}":                            "tls",
		"tls: {key: k, cert: '-----BEGIN PRIVATE KEY----- Hunter2'}":                            "not its content",
	} {
		_, err := config.Parse("f.yaml", []byte(store+text))
		if err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "Hunter2") {
			t.Errorf("%q:\n got %v\nwant %s", text, err, want)
		}
	}
}

func withServerName(tls, name string) string {
	return strings.Replace(tls, "{", "{server_name: "+name+", ", 1)
}

func write(t *testing.T, path, text string) {
	t.Helper()
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
}

func TestRereadTakesSecretsAndNamesWhatNeedsARestart(t *testing.T) {
	secured := "tls: " + tlstest.New(t).YAML() + "\n"
	const etcd = "etcd: {endpoints: ['http://e:1']}\n"
	for _, c := range []struct{ before, after, took, ignored string }{
		{"", "", "", ""},
		{auth + secured, auth + secured + "origin_limit: 5", "", ""},
		{auth, strings.Replace(auth, "read: r", "read: [n, r]", 1), "auth.read", ""},
		{secured, "tls: " + tlstest.New(t).YAML(), "tls", ""},
		{secured, withServerName(secured, "127.0.0.1"), "tls", ""},
		{"", "database: {password: p}", "database passwords", ""},
		{"", secured, "", "tls"},
		{secured, "", "", "tls"},
		{auth, "", "", "auth"},
		{"", auth, "", "auth"},
		{"name: a\n", "name: a\n" + etcd, "", "etcd"},
		{"", "name: b\nlisten: localhost:1\nmemory: 1GB", "", "name listen memory"},
	} {
		path := filepath.Join(t.TempDir(), "f.yaml")
		write(t, path, store+c.before)
		before, err := config.Load(path)
		if err != nil {
			t.Fatal(err)
		}
		write(t, path, store+c.after)
		// What was ignored once is still ignored the next time.
		for _, wantTook := range []string{c.took, ""} {
			after, ignored, err := before.Reread()
			if err != nil {
				t.Fatal(err)
			}
			took := strings.Join(after.ChangedSecrets(before), " ")
			if took != wantTook || strings.Join(ignored, " ") != c.ignored || after.Self() != before.Self() || !after.Etcd.Equal(before.Etcd) {
				t.Errorf("from %q to %q: took %q, and ignored %q", c.before, c.after, took, ignored)
			}
			before = after
		}
	}
}

func TestDifferencesNameEachSetting(t *testing.T) {
	cluster := mustParse(t, store).Spec
	file := mustParse(t, "tables: [riders, {name: trips, columns: [id]}]\norigin_limit: 5\nshards: [{members: [postgres://freshet:pw@db/app, postgres://b/app]}]").Spec
	var got []string
	for _, d := range file.Differences(cluster) {
		got = append(got, fmt.Sprint(d))
	}
	want := []string{
		"shards[0].members[s0m1] is listed in the file and absent in the cluster",
		"shards[0].origin_limit is 5 in the file and 1000 in the cluster",
		`tables[trips].columns is ["id"] in the file and absent in the cluster`,
		"tables[riders] is listed in the file and absent in the cluster",
	}
	if !slices.Equal(got, want) || cluster.Differences(cluster) != nil {
		t.Errorf("got %q", got)
	}
	if _, hides := cluster.Hides(file); hides {
		t.Error("all columns hide some")
	}
	if table, _ := file.Hides(cluster); table != "trips" {
		t.Errorf("it hides columns of %q", table)
	}
}

func TestAPlaceholderForAFilesDateIsNoDate(t *testing.T) {
	path := filepath.Join(t.TempDir(), "f.yaml")
	if err := os.WriteFile(path, []byte(store), 0o600); err != nil {
		t.Fatal(err)
	}
	lately := time.Now().Add(-time.Hour).Truncate(time.Second)
	for date, want := range map[time.Time]time.Time{time.Unix(1, 0): {}, time.Date(1980, 1, 1, 0, 0, 0, 0, time.UTC): {}, lately: lately} {
		if err := os.Chtimes(path, date, date); err != nil {
			t.Fatal(err)
		}
		if node, err := config.Load(path); err != nil {
			t.Fatal(err)
		} else if !node.Written.Equal(want) {
			t.Errorf("a file of %v was written at %v", date, node.Written)
		}
	}
}
