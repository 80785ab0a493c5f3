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
}

func (t tokens) Carries(v *pgmodel.Version) bool {
	parts, _ := token.Parse(nil, t.sent)
	key, _ := token.EncodeKey(nil, []byte(v.Key.Name))
	return slices.ContainsFunc(parts, func(p token.Part) bool {
		sameLog := p.Shard == v.Record.Shard.Number && p.Incarnation == v.Record.Run && p.Position.Timeline == v.Record.Position().Timeline
		return sameLog && p.Position.LSN >= v.Record.End && (len(p.Key) == 0 || bytes.Equal(p.Key, key))
	})
}

func (t tokens) Fits(shard *pgmodel.Shard, doubt check.Doubt) bool {
	return slices.ContainsFunc(t.accusing(shard), func(p token.Part) bool {
		switch doubt {
		case check.Twins:
			return slices.Contains(shard.Twinned(), p.Position.Timeline)
		case check.Unwatched:
			// A node names a reader's position after the last run that it knew, and may have missed the next.
			misnamed := !p.Exact && shard.HadObscureRun()
			return p.Incarnation != 0 && (misnamed || !shard.Vouches(p.Incarnation, p.Position.LSN))
		default:
			return true
		}
	})
}

// accusing returns the shard's parts that the answer does not give back, less those whose record the shard has had throughout the read.
func (t tokens) accusing(shard *pgmodel.Shard) []token.Part {
	sent, _ := token.Parse(nil, t.sent)
	returned, _ := token.Parse(nil, t.returned)
	return slices.DeleteFunc(sent, func(p token.Part) bool {
		givenBack := slices.ContainsFunc(returned, func(kept token.Part) bool { return reflect.DeepEqual(kept, p) })
		return p.Shard != shard.Number || givenBack || (p.Recorded() && shard.Remembers(p.Incarnation, p.Position.LSN-1, t.began))
	})
}
