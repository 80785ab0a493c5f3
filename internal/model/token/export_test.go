package token

// SpelledLSN orders the parts of one log, by their backing too.
var SpelledLSN = (*Part).spelledLSN

// Interleave is how a session merges its tokens.
var Interleave = interleave

// These are Compact without its short cut, and the length of some parts' text.
var CompactAny, Length = compactAny, length
