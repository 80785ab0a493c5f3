package dispatch

import (
	"context"
	"sync/atomic"
)

type backgroundKey struct{}

// anyBackground spares a process that makes no background reads the search of each read's context.
var anyBackground atomic.Bool

// InBackground is explained by package freshet.
func InBackground(ctx context.Context) context.Context {
	if !anyBackground.Load() {
		anyBackground.Store(true)
	}
	return context.WithValue(ctx, backgroundKey{}, true)
}

func isBackground(ctx context.Context) bool {
	return anyBackground.Load() && ctx.Value(backgroundKey{}) != nil
}
