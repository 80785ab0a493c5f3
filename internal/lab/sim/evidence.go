package sim

import (
	"bytes"
	"reflect"
	"slices"

	"github.com/freshet/freshet/internal/lab/sim/check"
	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
	"github.com/freshet/freshet/internal/model/token"
)

// tokens are those of a read and of its answer. They implement check.Evidence, so a mistake here can blunt the
// judge only as far as the model's own rules, which need no token.
type tokens struct {
	sent, returned []byte
	began          virtual.Time
	transactions   map[transactionName]*transaction
}

func (t tokens) Carries(v *pgmodel.Version) bool {
	parts, _ := token.Parse(nil, t.sent)
	key, _ := token.EncodeKey(nil, []byte(v.Key.Name))
	return slices.ContainsFunc(parts, func(p token.Part) bool {
		sameLog := p.Shard == v.Record.Shard.Number && p.Incarnation == v.Record.Run && p.Position.Timeline == v.Record.Position().Timeline
		ownTicket := p.IsTicket() && t.transactions[nameOf(&p)].committed(v.Record)
		return sameLog && (p.Position.LSN >= v.Record.End || ownTicket) && (len(p.Key) == 0 || bytes.Equal(p.Key, key))
	})
}

func (t tokens) Fits(shard *pgmodel.Shard, doubt check.Doubt) bool {
	return slices.ContainsFunc(t.accusing(shard), func(p token.Part) bool {
		switch {
		case p.IsTicket() && doubt < check.Failover:
			return false
		case doubt == check.Twins:
			return slices.Contains(shard.Twinned(), p.Position.Timeline)
		case doubt == check.Unwatched:
			// A node names a reader's position after the last run that it knew, and may have missed the next.
			misnamed := !p.Exact && shard.HadObscureRun()
			return p.Incarnation != 0 && (misnamed || !shard.Vouches(p.Incarnation, p.Position.LSN))
		default:
			return true
		}
	})
}

// accusing returns the shard's parts that the answer does not give back, less those whose record, or whose ticket's commit, the shard has had throughout the read.
func (t tokens) accusing(shard *pgmodel.Shard) []token.Part {
	return slices.DeleteFunc(t.withheld(), func(p token.Part) bool {
		if p.IsTicket() {
			return p.Shard != shard.Number || (t.transactions[nameOf(&p)].keptSince(t.began) && !shard.WasRolledBack())
		}
		return p.Shard != shard.Number || (p.Recorded() && shard.Remembers(p.Incarnation, p.Position.LSN, t.began))
	})
}

// withheld returns the parts that the answer does not give back.
func (t tokens) withheld() []token.Part {
	sent, _ := token.Parse(nil, t.sent)
	returned, _ := token.Parse(nil, t.returned)
	return slices.DeleteFunc(sent, func(p token.Part) bool {
		return slices.ContainsFunc(returned, func(kept token.Part) bool {
			return reflect.DeepEqual(kept, p) || (p.IsTicket() && kept.IsTicket() && nameOf(&kept) == nameOf(&p) && bytes.Equal(kept.Key, p.Key))
		})
	})
}

// forfeit reports whether an alarm takes back a ticket that is promised no exact verdict: one that names many
// transactions, or was sent before its commit was acknowledged. If the keepers may know nothing of tickets, none is.
func (t tokens) forfeit(olderKeepers bool) bool {
	return slices.ContainsFunc(t.withheld(), func(p token.Part) bool {
		return p.Kind == token.Many || (p.IsTicket() && (olderKeepers || !t.transactions[nameOf(&p)].acknowledgedBy(t.began)))
	})
}
