package freshet

import (
	"context"

	"github.com/freshet/freshet/internal/client/dispatch"
)

// Background returns a context whose reads' misses go after all others. Use it for scans, exports and other jobs that
// nobody waits for. They then get only the part of the origin limit that other reads leave, and otherwise ErrRefused.
// Their guarantees and their hits are as usual.
func Background(ctx context.Context) context.Context { return dispatch.InBackground(ctx) }
