package follow

import (
	"testing"
	"time"

	"github.com/freshet/freshet/internal/model/keyspace"
)

func TestEveryStepPollsAnEqualShareOfTheShards(t *testing.T) {
	for shards, want := range map[int]int{4: 4, 128: 128, 640: 64, 1280: 128} {
		at := map[time.Duration]int{}
		for id := range keyspace.Shard(shards) {
			interval, phase := pollSchedule(id, shards)
			if phase >= interval || phase%PollStep(shards) != 0 {
				t.Fatalf("shard %d of %d is polled %v into %v, when no step falls", id, shards, phase, interval)
			}
			at[phase]++
		}
		for phase, count := range at {
			if count != want {
				t.Errorf("%d of %d shards are polled at %v, want %d", count, shards, phase, want)
			}
		}
	}
}
