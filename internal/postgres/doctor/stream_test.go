package doctor

import (
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
)

func TestAServerThatForbidsTheOutputPluginIsAFault(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{Replicas: 1})
	if !pgtest.Value[bool](t, shard.Primary(), "SELECT current_setting('output_plugin_libraries', true) IS NOT NULL") {
		t.Skip("this release allows every plugin")
	}
	reconfigure(t, shard.Members[1], "output_plugin_libraries", "test_decoding")
	expect(t, shard.Spec, "fault: shard 0 member s0m1: output_plugin_libraries lacks pgoutput")
}
