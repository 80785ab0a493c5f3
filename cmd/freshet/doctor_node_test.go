package main

import (
	"testing"
	"time"

	"github.com/freshet/freshet/internal/node/admin"
)

func TestOnlyALastingRefusalAtTheNodeIsAFault(t *testing.T) {
	view := nodeView{admin.Status{Report: admin.Report{Shards: []admin.ShardStatus{
		{Shard: 0, HorizonAge: time.Minute},
		{Shard: 1, Unproven: true, HorizonAge: time.Second},
		{Shard: 2, Unproven: true, HorizonAge: time.Minute},
	}}}}
	if got := view.refusals(); len(got) != 1 || got[0].Where != "shard 2" {
		t.Errorf("got %+v", got)
	}
}
