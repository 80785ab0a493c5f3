package clients

import (
	"crypto/rand"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
)

// The steps are those of docs/watches.md.
func TestAClusterClientWatchesKeysThatSeveralNodesHold(t *testing.T) {
	t.Parallel()
	s := startSandbox(t, 4, "2")
	cluster := redis.NewClusterClient(&redis.ClusterOptions{Addrs: s.addrs})
	defer cluster.Close()
	// set returns a function that makes a new set's next call, and returns each key's last status and text.
	set := func(on redis.Cmdable, name string) func(triples ...any) map[string][2]string {
		name, sequence, told := name+rand.Text(), any(0), map[string][2]string{}
		return func(triples ...any) map[string][2]string {
			reply, err := on.FCallRO(t.Context(), "watch", []string{name}, append([]any{sequence}, triples...)...).Slice()
			if err != nil {
				t.Fatal(err)
			}
			sequence = reply[1]
			for _, event := range reply[2:] {
				fields, _ := texts(event.([]any), nil)
				told[fields[0]] = [2]string{fields[1], fields[4]}
			}
			return told
		}
	}
	follows := func(call func(...any) map[string][2]string, id int) {
		t.Helper()
		s.write(t, id, "watched")
		for calls := 0; statusOf(call()[key(id)][1]) != "watched"; calls++ {
			if calls > 100 {
				t.Fatalf("the watch of trip %d has %q", id, call()[key(id)])
			}
		}
	}

	call := set(cluster, "{"+key(1)+"}")
	var triples []any
	for id := 1; id <= trips; id++ {
		triples = append(triples, key(id), "", "")
	}
	told := call(triples...)
	follows(call, 1)
	for id := 2; id <= trips; id++ {
		if event := told[key(id)]; event[0] == "elsewhere" {
			holder := redis.NewClient(&redis.Options{Addr: strings.Fields(event[1])[2]})
			defer holder.Close()
			call = set(holder, "")
			call(key(id), "", "")
			follows(call, id)
			return
		}
	}
	t.Error("one node of four held every key")
}
