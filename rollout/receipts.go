package rollout

import (
	"context"
	"encoding/json"

	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/trail"
)

const handoversSQL = `SELECT coalesce(json_agg(h), '[]')::text FROM freshet.handovers() h`

// askReceipts reads those of a shard that has had a move.
func (rs *routes) askReceipts(ctx context.Context, ask Primary, buckets int) error {
	if !rs.moves.KeepsReceipts || len(rs.moves.Claims) == 0 {
		return nil
	}
	text := "[]"
	if err := ask(ctx, handoversSQL, &text); err != nil {
		return err
	}
	err := json.Unmarshal([]byte(text), &rs.moves.Handovers)
	rs.lines = trail.Lines{}
	rs.lines.Add(trail.Book(rs.shard), trail.Handovers(&rs.moves), 0, buckets)
	return err
}

// leftByMove reports whether a bucket's owner may lack what a shard had written by an epoch, as a node would judge that.
// Known is the latest answer of one of the primaries.
func (ps *primaries) leftByMove(ctx context.Context, bucket keyspace.Bucket, shard keyspace.Shard, epoch keyspace.Epoch, known run) bool {
	if epoch >= ps.behind(bucket, shard, known) {
		return false
	}
	ps.refresh(ctx, 0, shortWait) // An older answer may lack a receipt.
	return epoch < ps.behind(bucket, shard, known)
}

// behind returns the epoch below which a shard's writes to a bucket are not shown to have reached its owner.
func (ps *primaries) behind(bucket keyspace.Bucket, shard keyspace.Shard, known run) keyspace.Epoch {
	var lines []trail.Line
	var owner trail.Book
	var claimed keyspace.Epoch
	for _, p := range ps.shards {
		rs := p.runs.last().routes
		if rs.shard == known.routes.shard {
			rs = known.routes
		}
		claim := rs.placeOf(bucket).claim
		if claim.Epoch != 0 && !rs.moves.KeepsReceipts {
			return 0 // Under set-up format 5 there are only the digests, which handedOver compares.
		}
		if claim.Owned && claim.Epoch > claimed {
			owner, claimed = trail.Book(rs.shard), claim.Epoch
		}
		lines = append(lines, rs.lines[bucket]...)
	}
	return trail.Follow(lines, owner, claimed).Behind[trail.Book(shard)]
}
