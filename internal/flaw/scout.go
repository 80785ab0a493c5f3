package flaw

// The flaws of scouting.
const (
	ScoutKeys    Flaw = "scout-keys"    // a scout's horizon speaks for the keys that it saw change
	ScoutGap     Flaw = "scout-gap"     // a scout's findings are taken although the piece before is missing
	ScoutVetting Flaw = "scout-vetting" // a scout is believed beyond what a probe has vetted
)
