package flaw

// The flaws of saved rows.
const (
	SavedUntracked Flaw = "saved-untracked" // entries are saved although the feed has missed changes to them
	SavedLate      Flaw = "saved-late"      // entries are saved that were stored after the place was taken, or read past it
	SavedLandmark  Flaw = "saved-landmark"  // any log is taken to have a file's landmark
	SavedChanged   Flaw = "saved-changed"   // rows are loaded whatever changed while the node was down
	SavedFeed      Flaw = "saved-feed"      // rows are loaded whatever the feed has named since
	SavedBreak     Flaw = "saved-break"     // loading goes on through a gap, a rewind or a change of slots
	SavedTable     Flaw = "saved-table"     // a saved row is taken to have its table's present definition
	SavedDrops     Flaw = "saved-drops"     // a saved row is taken to be from after its table's last drop
)
