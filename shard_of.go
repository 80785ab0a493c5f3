package freshet

import (
	"context"
	"strconv"

	"github.com/freshet/freshet/internal/client/dispatch"
	"github.com/freshet/freshet/internal/model/read"
)

// ShardOf returns the shard that owns a key, as an index into the nodes' shards: write the row there.
// It asks a node each time, and reflects every move that ended more than 2 s before the call.
// While the key is between shards, or the nodes do not hear from its shard, the error is ErrRefused.
func (c *Client) ShardOf(ctx context.Context, key string) (shard int, err error) {
	c.dispatcher.Wait(ctx, dispatch.Request{Mode: read.ShardOf}, func(_ int, number []byte, failure error) {
		if err = failure; err == nil {
			shard, err = strconv.Atoi(string(number))
		}
	}, key)
	return shard, err
}
