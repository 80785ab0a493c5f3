package config

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
)

const twoShards = "routing: {by: modulo}\nshards: [{url: 'postgres://a'}, {url: 'postgres://b'}]\n"

func TestTheStoresInterlockIsTheDefaultOfShardsAndNotOfTables(t *testing.T) {
	spec := parse(t, "interlock: Off\ntables: [a, {name: b, interlock: false}]\n"+
		"shards: [{url: 'postgres://a'}, {url: 'postgres://b', interlock: on}]").Spec
	got := []Interlock{spec.Shards[0].Interlock, spec.Shards[1].Interlock, spec.Tables[0].Interlock, spec.Tables[1].Interlock}
	if want := []Interlock{InterlockOff, "", "", InterlockOff}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestAnInterlockThatIsOnLeavesNoTraceInTheStoredSettings(t *testing.T) {
	stored, _ := json.Marshal(parse(t, "interlock: true\ntables: [{name: a, interlock: on}]\n"+twoShards).Spec)
	if strings.Contains(string(stored), "interlock") || strings.Contains(string(stored), "reference") {
		t.Errorf("got %s", stored)
	}
}

func TestMistakesInInterlockAndReference(t *testing.T) {
	for text, want := range map[string]string{
		"tables: [a]\ninterlock: maybe":                            "line 4: interlock: must be on or off",
		"tables: [{name: a, interlock: 0}]":                        "tables[0].interlock: must be on or off",
		"tables: [{name: a, reference: {}}]":                       "reference.from: must be the number of the shard to read the table from, 0 to 1",
		"tables: [{name: a, reference: {from: 2}}]":                "0 to 1",
		"tables: [{name: a, reference: {from: -1}}]":               "reference.from: must be",
		"tables: [{name: a, reference: true}]":                     `reference: must be "key: value" pairs, from: from`,
		"tables: [{name: a, reference: {from: 0}, route_by: id}]":  "route_by: does not apply to a reference table",
		"tables: [{name: a, reference: {from: 0}, interlock: on}]": "interlock: does not apply to a reference table",
	} {
		if _, err := Parse("f.yaml", []byte(twoShards+text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q:\n got %v\nwant %s", text, err, want)
		}
	}
}

func TestAReferenceTableTakesNoneOfTheStoresBuckets(t *testing.T) {
	const store = "tables: [{name: a, reference: {from: 0}}]\nshards: ['postgres://a']\nrouting: {buckets: 6553"
	parse(t, store+"5}")
	if _, err := Parse("f.yaml", []byte(store+"6}")); err == nil || !strings.Contains(err.Error(), "at most 65535 buckets") {
		t.Errorf("got %v", err)
	}
}

func TestAStaleFileCannotTurnTheInterlockOffOrMoveAReferenceUnnoticed(t *testing.T) {
	on, off := parse(t, twoShards+"tables: [a]").Spec, parse(t, twoShards+"tables: [a]\ninterlock: off").Spec
	if !off.Loosens(on) || !off.Misleads(on) || on.Loosens(off) || on.Misleads(off) {
		t.Errorf("off lacks %q, and on lacks %q", off.Lacks(on), on.Lacks(off))
	}
	const reference = twoShards + "tables: [{name: a, reference: {from: 1}}]"
	whole := parse(t, reference).Spec
	if whole.Tables[0].Reference.From != 1 || !whole.Redirects(on) || whole.Redirects(parse(t, reference).Spec) {
		t.Errorf("got %+v", whole.Tables)
	}
}
