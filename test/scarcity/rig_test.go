package scarcity

import (
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/lab/sandbox"
	"github.com/freshet/freshet/internal/lab/sandbox/bintest"
	"github.com/freshet/freshet/internal/lab/shardtest"
)

var binary bintest.Binary

func TestMain(m *testing.M) {
	defer binary.Remove()
	m.Run()
}

func up(b *testing.B, options sandbox.Options) *sandbox.Sandbox {
	options.Dir, options.Binary = b.TempDir(), binary.Path(b)
	box, err := sandbox.Up(b.Context(), options)
	shardtest.Must(b, err)
	b.Cleanup(func() { shardtest.Must(b, box.Close()) })
	return box
}

// execute runs a statement on the first shard.
func execute(b *testing.B, box *sandbox.Sandbox, sql string) {
	conn, err := pgx.Connect(b.Context(), box.PrimaryDSN(0))
	shardtest.Must(b, err)
	defer conn.Close(b.Context())
	_, err = conn.Exec(b.Context(), sql)
	shardtest.Must(b, err)
}

func connect(b *testing.B, box *sandbox.Sandbox) *freshet.Client {
	var options freshet.Options
	for _, n := range box.Info().Nodes {
		options.Addrs = append(options.Addrs, n.Addr)
	}
	client, err := freshet.Connect(b.Context(), options)
	shardtest.Must(b, err)
	b.Cleanup(client.Close)
	return client
}
