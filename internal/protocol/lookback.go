package protocol

import "github.com/freshet/freshet/internal/model/origin"

// Lookback asks a keeper to read the log of the primary that booted at a time. A node repeats it until it has an answer.
type Lookback struct {
	// Number tells it from the node's others. A log that had a landmark may lack it a moment later.
	Number Count
	Booted origin.ServerTime
	origin.Lookback
}

// LookedBack answers the Lookback with that number.
type LookedBack struct {
	Number Count
	origin.LookbackResult
}
