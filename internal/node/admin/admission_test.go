package admin

import (
	"fmt"
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/cluster"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/protocol"
)

func TestStatusShowsWhatWouldHoldUpAFailover(t *testing.T) {
	t.Parallel()
	f := start(t, "")
	c := f.options.Cluster.(*cluster.Cluster)
	was := c.View().Standing(0)
	first, second := was.Spec.Members[0].Server(), was.Spec.Members[1].Server()
	must(t, c.WriteRecord(t.Context(), 0, was, protocol.Record{Count: 1, Server: first, Doubted: true, Rivals: []string{second}}))
	other, keeper := f.status(), f.status()
	other.Shards[1].Admission.Unlisted = []string{"dr"}
	keeper.Shards[1].Admission = Admission{Problem: "member s1m0 has had no write", Unlisted: []string{"dr"}}

	var text strings.Builder
	must(t, PrintStatus(&text, []Reply[Status]{{Value: &other}, {Value: &keeper}}))
	for _, want := range []string{"s0m0(doubted)", "is in doubt", "on record, by s0m1", "shard 1: member s1m0 has had no write", `"dr" is not listed`} {
		if strings.Count(text.String(), want) != 1 {
			t.Errorf("%q is not there once:\n%s", want, &text)
		}
	}

	must(t, c.Order(t.Context(), 0, "s0m1"))
	shard := f.status().Shards[0]
	shard.Admission.Unlisted = []string{"dr"} // which may be meant
	if shard.Admission.label() != "s0m1(ordered)" || shard.Health() != Fresh {
		t.Errorf("after the operator's word: %+v", shard)
	}
}

func TestStatusSaysOnceThatNodesCannotReachEtcd(t *testing.T) {
	var replies []Reply[Status]
	for i := range 7 {
		replies = append(replies, Reply[Status]{Value: &Status{Node: placement.NodeID(fmt.Sprint("n", i)), Etcd: EtcdUnreachable}})
	}
	var text strings.Builder
	must(t, PrintStatus(&text, replies))
	if got := text.String(); strings.Count(got, "admit no new primary") != 1 || !strings.Contains(got, "n4 and 2 more: ") {
		t.Error(got)
	}
}
