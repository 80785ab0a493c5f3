package cluster

import (
	"fmt"
	"maps"
	"slices"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/keyspace"
)

// A mark's key is made of its member's URL. So the transaction that changes a URL also sets the mark under its new key.

// markedAfter returns a Spec with the marks that there are after some changes.
func (r *records) markedAfter(spec config.Spec, changes []change) config.Spec {
	marks := maps.Clone(r.marks)
	for _, c := range changes {
		marks[c.key] = c.value != nil
	}
	return marked(spec, marks)
}

// carryMarksToURLs returns the changes by which a server keeps its mark, and any doubt of that, under a file's URL for it.
func (r *records) carryMarksToURLs(next config.Spec) (changes []change, err error) {
	moved := map[string]string{}
	for shard := range keyspace.Shard(min(len(next.Shards), len(r.spec.Shards))) {
		for _, was := range r.spec.Shards[shard].Members {
			members := next.Shards[shard].Members
			if i := slices.IndexFunc(members, was.SameServer); i >= 0 && members[i].URL != was.URL && !members[i].Out {
				moved[subjectOf(outKey(shard, was))] = outKey(shard, members[i])
			}
		}
	}
	doubted := maps.Clone(r.doubted)
	for mark, count := range r.outMarks() {
		if key := moved[subjectOf(mark)]; key != "" {
			delete(moved, subjectOf(mark))
			changes = append(changes, setMark(key, true))
			if at, found := r.doubted[mark]; found && at == count {
				doubted[key] = r.decided[decidedDir+key].Count + 1
			}
		}
	}
	// Each takes two operations: see countMarks.
	if most := maxOperations / 2; len(changes) > most {
		return nil, fmt.Errorf("%w: this file changes the URLs of %d members that are marked out; change at most %d at a time", ErrInvalid, len(changes), most)
	} else if !maps.Equal(doubted, r.doubted) {
		changes = append(changes, put(doubtedKey, doubted))
	}
	return changes, nil
}

// absentKey is the mark of a name that is not listed, and that Patroni may bring back at any address.
func absentKey(shard keyspace.Shard, name string) string {
	return outKey(shard, config.Member{Name: name, URL: name})
}

// carryMarksByName returns the changes by which a mark stays with its member's name, when that leaves the list, joins it or gets another address.
func (r *records) carryMarksByName(shard keyspace.Shard, was, next []config.Member) (changes []change) {
	find := func(members []config.Member, name string) int {
		return slices.IndexFunc(members, func(m config.Member) bool { return m.Name == name })
	}
	for _, m := range was {
		if m.Out && find(next, m.Name) < 0 {
			changes = append(changes, setMark(absentKey(shard, m.Name), true))
		}
	}
	for _, m := range next {
		switch before, absent := find(was, m.Name), absentKey(shard, m.Name); {
		case before < 0 && r.marks[absent]:
			changes = append(changes, setMark(outKey(shard, m), true), setMark(absent, false))
		case before < 0, was[before].SameServer(m):
		case was[before].Out:
			changes = append(changes, setMark(outKey(shard, m), true))
		default:
			for mark := range r.marks {
				if subjectOf(mark) == subjectOf(outKey(shard, m)) {
					changes = append(changes, setMark(mark, false)) // It has gone with the name that had this address.
				}
			}
		}
	}
	return changes
}
