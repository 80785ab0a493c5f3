package check

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"github.com/freshet/freshet/test/audit/history"
)

// op is a write that leaves rev, or a read that gets it.
type op struct {
	start, end history.Time
	rev        history.Rev
}

// linearize checks each key's strict reads against its writes. Writes that the store lost, and
// reads that may have seen one, are left to the other rules.
func (r *Report) linearize(h *history.History, keys map[int64]versions) {
	reads := map[int64][]op{}
	count := 0
	for i := range h.Reads {
		read := &h.Reads[i]
		if read.Mode == history.Strict && read.Outcome == history.Answered && !keys[read.Key].maySeeLost(read) {
			reads[read.Key] = append(reads[read.Key], op{read.Start, read.End, read.Row.Rev})
			count++
		}
	}
	for key := range reads {
		var writes []op
		for _, v := range keys[key].keptOnly() {
			// A write with an unknown outcome can take effect until the next one does.
			write := op{v.Start, math.MaxInt64, v.row.Rev}
			if v.binding() {
				write.end = v.End
			}
			writes = append(writes, write)
		}
		if culprit, found := misfit(writes, reads[key]); found {
			r.fail(Linearizable, culprit.start, "no order fits key %d once it has the operation with rev %v that ends at %.4f s",
				key, culprit.rev, culprit.end.Seconds())
		}
	}
	r.note("%d strict reads of %d keys were checked for linearizability", count, len(reads))
}

// misfit returns an operation that has no place in any order. The writes are in the order in
// which they took effect, so there is nothing to search: each read gets the earliest version that
// the operations which ended before it allow.
func misfit(writes, reads []op) (culprit op, found bool) {
	versions := append([]op{{start: math.MinInt64, end: math.MinInt64}}, writes...)
	// A write takes effect after all before it have started, and before any after it has ended.
	for i := 1; i < len(versions); i++ {
		if versions[i].start = max(versions[i].start, versions[i-1].start); versions[i].start > versions[i].end {
			return writes[i-1], true
		}
	}
	for i := len(versions) - 2; i >= 0; i-- {
		versions[i].end = min(versions[i].end, versions[i+1].end)
	}

	slices.SortFunc(reads, func(a, b op) int { return cmp.Compare(a.start, b.start) })
	for _, read := range reads {
		at := sort.Search(len(versions), func(i int) bool { return versions[i].end >= read.start }) - 1
		for at < len(versions) && versions[at].rev != read.rev {
			at++
		}
		if at == len(versions) || versions[at].start > read.end {
			return read, true
		}
		// That version, and all before it, had taken effect when the read ended.
		for ; versions[at].end > read.end; at-- {
			versions[at].end = read.end
		}
	}
	return op{}, false
}

func (vs versions) maySeeLost(read *history.Read) bool {
	var least history.Rev
	if owed := vs.owed(read.Start); owed.Write != nil {
		least = owed.Rev
	}
	for {
		v, found := vs.explain(read, least)
		if !found || !v.kept {
			return found
		}
		least = v.Rev + 1
	}
}
