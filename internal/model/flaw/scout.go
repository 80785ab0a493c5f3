package flaw

// The flaws of scouting.
const (
	ScoutKeys       Flaw = "scout-keys"       // a scout's horizon speaks for the keys that it saw change
	Gap             Flaw = "gap"              // a gap is closed without the keys that changed in it
	Landmark        Flaw = "landmark"         // after a lapse, any stream may continue the feed
	Lookback        Flaw = "lookback"         // a primary that was out of sight is taken to have the log that nodes knew
	ScoutSummary    Flaw = "scout-summary"    // a scout is believed in the middle of the commits that it gives as one
	ScoutCatalog    Flaw = "scout-catalog"    // a scout on a primary reads past a change of the catalog
	ScoutGap        Flaw = "scout-gap"        // a scout's findings are taken although the piece before is missing
	ScoutValidation Flaw = "scout-validation" // a scout is believed beyond what a probe has validated
)
