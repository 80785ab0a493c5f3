package flaw

// The flaws of trusting the stream.
const (
	Plain       Flaw = "plain"       // a streamed value is stored although the catalog changed around its transaction
	Straddle    Flaw = "straddle"    // a newly published table is tracked before its open writers have ended
	Filter      Flaw = "filter"      // a commit's filter of keys takes effect only as its entries are removed
	Unannounced Flaw = "unannounced" // a probe of a primary is taken to know of all the DDL that it shows
	Misread     Flaw = "misread"     // keys are taken for complete that were decoded under another version of their table

	HiddenStraddle Flaw = "hidden-straddle" // a primary is taken to show a commit that its stream has passed without a record
)
