package config

import (
	"slices"
	"strings"
	"testing"
)

func passwords(n *Node, url string) string {
	var all []string
	for login := range n.Logins(url) {
		all = append(all, login.Password.Reveal())
	}
	return strings.Join(all, " ")
}

func TestANodeFallsBackOnItsOwnLoginOnlyAtTheSameServer(t *testing.T) {
	const head = "database: {password: [new, old]}\ntables: [trips]\n"
	listed := parse(t, head+"shards: [{members: [{url: 'postgres://u:own@a/app', fill_url: 'postgres://f:pooled@a/app'}]}]")
	for url, want := range map[string][]Login{
		"postgres://u@a/app":    {{"u", "own"}},
		"postgres://heir@a/app": {{"heir", "new"}, {"heir", "old"}, {"u", "own"}, {"f", "pooled"}},
		"postgres://heir@b/app": {{"heir", "new"}, {"heir", "old"}},
	} {
		if !slices.Equal(slices.Collect(listed.Logins(url)), want) {
			t.Errorf("%s gets %s", url, passwords(listed, url))
		}
	}
}
