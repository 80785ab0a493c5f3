package plan

import (
	"fmt"
	"io"
	"net/url"
	"strconv"
	"strings"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/postgres/libpq"
)

const (
	heading = `# A starting file from freshet doctor --plan. Delete the entries that you do not read: the set-up puts triggers on every table here.
# A list's order and bound are only proposed. Make them your query's.
# Keep only the columns that you read. No other is served, and a migration that drops a listed one stops the entry's reads.
`
	passwordHint = `# The set-up makes role freshet. Give it a password, and then:
# database: {password: {file: password}}
`
	unplacedFix = "say which shard has a row, by --routing and --route-by, or by --reference if all have it"
)

// Print writes the plan for a person, without the file.
func (p *Plan) Print(w io.Writer) error {
	var text strings.Builder
	for _, t := range p.Tables {
		fmt.Fprintln(&text, printable(t.String()))
		for i, way := range t.Ways {
			switch {
			case t.serves(way):
				fmt.Fprintf(&text, "  yes    %s, as %s\n", printable(way.How), way.table.Name)
			case way.Lacks == "":
				fmt.Fprintf(&text, "  maybe  %s\n", printable(way.How))
			case i == 0 || way.Lacks != t.Ways[0].Lacks:
				fmt.Fprintf(&text, "  no     %s: %s\n", printable(way.How), printable(way.Lacks))
			}
		}
		if t.Unplaced && t.Ways[0].Lacks == "" {
			fmt.Fprintf(&text, "         its routing is not known; %s\n", unplacedFix)
		}
	}
	fmt.Fprintf(&text, "Tables that could be served: %d of %d.\n\n", p.served(), len(p.Tables))
	if _, err := io.WriteString(w, text.String()); err != nil {
		return err
	}
	return p.Report.Print(w)
}

func (p *Plan) file(spec config.Spec, routing keyspace.Routing) string {
	var urls []string
	for _, shard := range spec.Shards {
		urls = append(urls, forNodes(shard.Members[0].URL))
	}
	var text strings.Builder
	text.WriteString(heading + storeText(urls, routing) + passwordHint + "tables:\n")
	for _, t := range p.Tables {
		for _, way := range t.Ways {
			if t.serves(way) {
				fmt.Fprintf(&text, "  - %s\n", way.Entry)
			} else if way.Entry != "" && t.serves(t.Ways[0]) {
				fmt.Fprintf(&text, "  # - %s  # not yet: see the report\n", way.Entry)
			}
		}
	}
	return text.String()
}

func storeText(urls []string, routing keyspace.Routing) string {
	var text strings.Builder
	text.WriteString("shards:\n")
	for _, address := range urls {
		fmt.Fprintf(&text, "  - url: %s\n", scalar(address))
	}
	if routing.By != "" {
		fmt.Fprintf(&text, "routing: %s\n", routingText(routing))
	}
	return text.String()
}

// forNodes puts the nodes' role in place of the user's.
func forNodes(address string) string {
	u, _ := url.Parse(address) // Package config has checked it.
	query, _ := libpq.ParseQuery(u.RawQuery)
	delete(query, "user")
	u.User, u.RawQuery = url.User("freshet"), query.String()
	return u.String()
}

// printable keeps a name from starting a line of its own, or steering the terminal.
func printable(text string) string {
	var safe strings.Builder
	for _, c := range text {
		if strconv.IsPrint(c) {
			safe.WriteRune(c)
		} else {
			safe.WriteString(strings.Trim(strconv.QuoteRune(c), "'"))
		}
	}
	return safe.String()
}
