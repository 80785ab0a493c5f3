package setup

import "strings"

// WithTickets returns a script as it will be once "ticket" comes before "grants" in parts. No node understands a ticket yet.
func WithTickets(script string) string {
	return strings.Replace(script, part("grants"), part("ticket")+"\n"+part("grants"), 1)
}
