package origin

import "github.com/freshet/freshet/internal/model/keyspace"

// Handover is a shard's record that it released some buckets, or took them, with a receipt.
// A take follows from a release if it has the next epoch and the same receipt. One release can have several receipts.
type Handover struct {
	Buckets keyspace.Buckets
	// Epoch is that of the shard's claims.
	Epoch   keyspace.Epoch
	Taken   bool `json:",omitempty"`
	Receipt Receipt
}

// Receipt is the checks in what freshet.release returns. Two releases have the same only if they are of the same rows.
type Receipt uint64

// Blank stands for the receipt of a move under set-up format 5 or older, which kept none. It matches no other.
// A shard also records a blank take just after its own release, if it seizes the bucket back with other rows.
const Blank Receipt = 0

// MaxHandovers is how many a shard keeps for one bucket. A new one then replaces the oldest.
const MaxHandovers = 16
