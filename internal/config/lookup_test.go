package config

import (
	"encoding/json"
	"fmt"
	"reflect"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"
)

func withTables(tables string) string {
	return "routing: {by: modulo}\norigin_limit: 400\nshards: [postgres://a/app, postgres://b/app]\ntables: [" + tables + "]"
}

func TestALookUpSurvivesItsRecordAndTakesItsRelationsRouting(t *testing.T) {
	const tables = `{name: trips, key: [rider, id], route_by: rider, routing: {by: hash, function: crc32}},
  {name: live, relation: public.trips, by: [rider], max_rows: 4, order: [at DESC], where: {status: [b, a, "null", "not null", ~], driver: not null}}`
	spec := parse(t, withTables(tables)).Spec
	live := spec.Tables[1]
	want := Where{"status": {Values: []string{"a", "b", "not null", "null"}, Null: true}, "driver": {NotNull: true}}
	if !reflect.DeepEqual(live.Where, want) || live.RouteBy != "rider" || live.Routing.Function != "crc32" {
		t.Errorf("got %+v", live)
	}
	if column, descending := live.Order[0].Split(); column != "at" || !descending {
		t.Errorf("the order is by %q, descending: %t", column, descending)
	}
	record, _ := json.Marshal(spec.Tables)
	var stored []Table
	if err := json.Unmarshal(record, &stored); err != nil || !reflect.DeepEqual(stored, spec.Tables) {
		t.Errorf("%s opens as %+v (%v)", record, stored, err)
	}
	written, _ := yaml.Marshal(want["status"])
	if again := parse(t, withTables("{name: t, key: [a], where: {s: "+string(written)+" }}")).Spec.Tables[0].Where["s"]; !reflect.DeepEqual(again, want["status"]) {
		t.Errorf("%s is read as %+v", written, again)
	}
	other := parse(t, withTables(strings.Replace(tables, "[b, a,", "[a,", 1))).Spec
	if !other.Redirects(spec) || spec.Redirects(spec) || other.Differences(spec)[0].Setting != "tables[live].where.status.values" {
		t.Errorf("another filter differs in %v", other.Differences(spec))
	}
}

func TestAPlainTableKeepsTheRecordThatEarlierReleasesWrote(t *testing.T) {
	record, _ := json.Marshal(parse(t, withTables("stops, {name: l, relation: stops, by: [trip], max_rows: 9, route_by: trip}")).Spec.Tables[0])
	if string(record) != `{"name":"stops","relation":"stops"}` {
		t.Errorf("got %s", record)
	}
}

func TestAWhereThatCouldMeanSomethingElseIsRejected(t *testing.T) {
	read := func(where string) (*Node, error) {
		return Parse("f.yaml", []byte("shards: ['postgres://u@h/d']\r\ntables:\n- name: t # é!\n  key: [a]\n  where: "+where+"\n"))
	}
	wheres := []string{"!not {s: a}", "! {s: a}", "{! s: a}", "{é: b, s: ! a}", "{s: a, b}"}
	for _, typed := range []string{
		"!= cancelled", "! cancelled", "!cancelled", "!not cancelled", "!!not cancelled", "&x ! cancelled", "! 'cancelled'", "!= null", "! null", "!in [a, b]", "! [a]", "[a, ! b]",
		"<> cancelled", "not cancelled", "NOT IN (a, b)", "is null", "is not null", "not  null", "notnull", "not_null", "[not, a]", "-cancelled", "~cancelled", "neq.a",
		"requested, riding", "a|b", "a or b", "= a", "<5", ">5", "1..5", "a*", "a%", "now()", `"!= cancelled"`, "'<> a'", "'> 5'",
	} {
		wheres = append(wheres, "\n    s: "+typed)
	}
	for _, where := range wheres {
		if n, err := read(where); err == nil {
			t.Errorf("%s is read as %+v", where, n.Spec.Tables[0].Where)
		} else if !strings.Contains(err.Error(), fmt.Sprint("line ", 5+strings.Count(where, "\n"))) {
			t.Errorf("%s: %v", where, err)
		}
	}
	for typed, want := range map[string]string{
		"-5": "-5", "in-progress": "in-progress", "not_started": "not_started", "v1.2": "v1.2", "zürich # !": "zürich",
		`"a, b"`: "a, b", `"not cancelled"`: "not cancelled", "'<18'": "<18", "'hi!'": "hi!", `{text: "!= a"}`: "!= a", "''": "",
		"in progress": "in progress", "image/png": "image/png", "[{text: not null}]": "not null",
	} {
		if n, err := read("\n    s: " + typed); err != nil || !reflect.DeepEqual(n.Spec.Tables[0].Where, Where{"s": {Values: []string{want}}}) {
			t.Errorf("%s is not read as %q: %v", typed, want, err)
		}
	}
}

func TestAMistakeInALookUpNamesItsFix(t *testing.T) {
	for settings, want := range map[string]string{
		"key: [a], by: [a]":  "has both key and by",
		"key: []":            "must list 1 to 32 columns",
		"key: [a, a]":        "listed twice",
		"key: [a], limit: 3": "applies only to a list",
		"where: {a: 1}":      "applies only to a look-up",
		"by: [a]":            "needs just one bound",
		"by: [a], order: [b], limit: 1, max_rows: 1":                 "needs just one bound",
		"by: [a], limit: 5":                                          "needs an order",
		"by: [a], max_rows: 0":                                       "from 1 to 1000 rows",
		"by: [a], max_rows: 401":                                     "raise origin_limit to 404",
		"by: [a], max_rows: 4, order: [a desc]":                      "is under by",
		"key: [a], where: null":                                      "must give the values",
		"key: [a], where: {b: []}":                                   "must list 1 to 64 values",
		"key: [a], where: {b}":                                       "must be a value",
		"key: [a], where: {b: {gt: 1}}":                              "store its result in a column",
		"key: [a], where: {b: [x, not null]}":                        "let it stand alone",
		"key: [a], route_by: b":                                      "keep a link table",
		"route_by: a}, {name: l, relation: t, key: [b], route_by: b": "differs from that of t",
		"}, {name: l, relation: t, key: [b], interlock: off":         "differs from that of l",
	} {
		_, err := Parse("f.yaml", []byte(withTables("{name: t, "+settings+"}")))
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", settings, err, want)
		}
	}
}
