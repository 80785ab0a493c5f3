package flaw

// The flaws of snapshots and causal reads.
const (
	SpanLower       Flaw = "span-lower"       // a fill's span begins at its lower bound
	SpanStart       Flaw = "span-start"       // every span begins where the log does
	SpanWithin      Flaw = "span-within"      // a fill that a replica made within a record is taken not to show that record
	SpanLog         Flaw = "span-log"         // spans are compared whichever logs they are of
	SpanCatalog     Flaw = "span-catalog"     // spans are compared whichever catalogs they were read under
	SpanMoves       Flaw = "span-moves"       // a snapshot of several shards ignores a recent move
	SpanAhead       Flaw = "span-ahead"       // a node is taken to have heard of every move before a row that it has filled
	SpanSolo        Flaw = "span-solo"        // a lone primary is taken to show the DDL at the feed's very position
	SpanFills       Flaw = "span-fills"       // a snapshot's reread asks for a fill, though the feed keeps its entry current
	Replaced        Flaw = "replaced"         // a replaced value is taken to be true at the commit that replaced it
	ReplacedSummary Flaw = "replaced-summary" // a key that a scout's summary names is taken to have changed at its end
	CausalKeys      Flaw = "causal-keys"      // a part binds only the causal reads of its own key
	CausalMoves     Flaw = "causal-moves"     // a causal read ignores a recent move to the shard of a row that the session saw
)
