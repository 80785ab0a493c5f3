// Package sqltext puts users' text into SQL so that it stays text, whatever the session's
// settings are.
package sqltext

import (
	"regexp"
	"strings"
)

// Literal quotes a string constant. A zero byte, which SQL cannot hold, becomes U+FFFD.
func Literal(text string) string {
	quoted := "'" + literalEscaper.Replace(text) + "'"
	if strings.Contains(text, `\`) {
		// Only this form reads the same whether or not standard_conforming_strings is on.
		return "E" + quoted
	}
	return quoted
}

// Identifier quotes a name.
func Identifier(name string) string { return `"` + identifierEscaper.Replace(name) + `"` }

var (
	literalEscaper    = strings.NewReplacer(`'`, `''`, `\`, `\\`, "\x00", "\uFFFD")
	identifierEscaper = strings.NewReplacer(`"`, `""`, "\x00", "\uFFFD")
)

// Relation is a table's name as the system catalogs hold it.
type Relation struct {
	Schema string `json:"schema"`
	Name   string `json:"name"`
}

const identifierPattern = `("(?:[^"]|"")+"|[^".\s]+)`

var relationPattern = regexp.MustCompile(`^\s*(?:` + identifierPattern + `\s*\.\s*)?` + identifierPattern + `\s*$`)

// ParseRelation reads a name as written in SQL. An unqualified name is in schema public, since
// search paths differ from role to role. Text that is not valid SQL is taken as the name itself.
func ParseRelation(text string) Relation {
	match := relationPattern.FindStringSubmatch(text)
	switch {
	case match == nil:
		return Relation{"public", text}
	case match[1] == "":
		return Relation{"public", unquote(match[2])}
	}
	return Relation{unquote(match[1]), unquote(match[2])}
}

// String returns the qualified name, quoted for SQL.
func (r Relation) String() string { return Identifier(r.Schema) + "." + Identifier(r.Name) }

func unquote(identifier string) string {
	if identifier[0] == '"' {
		return strings.ReplaceAll(identifier[1:len(identifier)-1], `""`, `"`)
	}
	// In a UTF-8 database PostgreSQL folds only ASCII letters.
	return strings.Map(func(c rune) rune {
		if 'A' <= c && c <= 'Z' {
			return c + 'a' - 'A'
		}
		return c
	}, identifier)
}

// NextXID selects the first transaction id that has not been given out. A snapshot's xmax only follows the last that has finished.
const NextXID = "SELECT x::text::bigint + age(x::xid) FROM pg_snapshot_xmax(pg_current_snapshot()) x"

// Booted is an expression for origin.Sample.Booted, which tells one server from another.
const Booted = "(extract(epoch FROM pg_catalog.pg_postmaster_start_time()) * 1000000)::bigint"

// Database is an expression for the oid of the session's database. It is read from the path of
// pg_class, since looking it up by current_database() can find one that has just taken that name.
const Database = "pg_catalog.split_part(pg_catalog.pg_relation_filepath('pg_catalog.pg_class'), '/', -2)::bigint"
