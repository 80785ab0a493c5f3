package shardtest

import (
	"fmt"
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/config"
)

// SpecOf describes a store of four buckets, whose tables are given as a file would have them. Its members do not exist.
func SpecOf(t testing.TB, shards int, tables ...string) config.Spec {
	t.Helper()
	text := "routing: {by: modulo, buckets: 4}\ntables: [" + strings.Join(tables, ", ") + "]\nshards:\n"
	for i := range shards {
		text += fmt.Sprintf("- postgres://freshet@shard%d.invalid/app\n", i)
	}
	node, err := config.Parse("freshet.yaml", []byte(text))
	Must(t, err)
	return node.Spec
}
