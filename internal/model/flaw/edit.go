package flaw

// The flaws of naming a look-up's entries. The first four are in code that reads a real server.
const (
	OldValue     Flaw = "old-value"      // a stream or a scout names only the entry of a row's new value
	MissingOld   Flaw = "missing-old"    // an old value that the log lacks is taken for NULL
	Unselected   Flaw = "unselected"     // a row that fails a look-up's where names no entry
	PartialRow   Flaw = "partial-row"    // a row is carried without its unchanged out-of-line values
	OtherHolder  Flaw = "other-holder"   // a row that fails where empties a key, which another row may hold
	KeysOnlyList Flaw = "keys-only-list" // a commit that loses its rows, or becomes a filter, leaves out its lists
)

// The flaws of editing a list.
const (
	LastEdit      Flaw = "last-edit"      // of one commit's edits to a list, only the last is kept
	EditRevives   Flaw = "edit-revives"   // an edit undoes a removal earlier in its commit
	EditInDoubt   Flaw = "edit-in-doubt"  // a list is edited where the log may lack some of its table's changes
	EditCreates   Flaw = "edit-creates"   // a list that is not cached is edited as if it were empty
	EditUntracked Flaw = "edit-untracked" // a list is edited although the feed has missed changes to it
	EditBetween   Flaw = "edit-between"   // a list is edited by a commit between its fill's bounds
	EditUpper     Flaw = "edit-upper"     // an edited list keeps its old upper bound
	ShortList     Flaw = "short-list"     // a list that was cut off at its limit may shrink
	CountRows     Flaw = "count-rows"     // such a list keeps a row that has moved behind its old last row
)
