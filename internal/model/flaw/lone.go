package flaw

// The flaws of a primary that has no other member.
const (
	FillCatalog    Flaw = "fill-catalog"    // its fill is taken to be of the catalog that it was leased under
	SettleHidden   Flaw = "settle-hidden"   // a position leaves tokens as soon as it shows, if it was flushed long enough ago
	FormerReplicas Flaw = "former-replicas" // its feed passes DDL that a removed replica may show
	UnseenStandby  Flaw = "unseen-standby"  // a position leaves tokens though a standby that is no member lacks it
	FormerLone     Flaw = "former-lone"     // a new replica is read while a feed may pass DDL
	AheadOfLone    Flaw = "ahead-of-lone"   // a new replica's stream gives out a commit that the primary hides from a keeper of the former list
)

// UncheckedFills reports whether keepers have FillCatalog, as those of release 0.6 do. Only then do nodes need SpanSolo's and SpanAhead's rules on a lone primary.
func UncheckedFills() bool { return On(FillCatalog) || On(SpanSolo) || On(SpanAhead) }
