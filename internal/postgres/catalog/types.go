package catalog

import (
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/postgres/row"
)

// firstUserOID is where PostgreSQL's own objects end.
const firstUserOID = 16384

const moneyOID = 790

// forms lists the scalar types that do not become strings. numeric is not among them, because
// most JSON parsers would round it without a word.
var forms = map[oid]row.Form{
	pgtype.BoolOID:        row.Bool,
	pgtype.Int2OID:        row.Number,
	pgtype.Int4OID:        row.Number,
	pgtype.Int8OID:        row.Number,
	pgtype.Float4OID:      row.Number,
	pgtype.Float8OID:      row.Number,
	pgtype.JSONOID:        row.JSON,
	pgtype.JSONBOID:       row.JSON,
	pgtype.TimestampOID:   row.Timestamp,
	pgtype.TimestamptzOID: row.Timestamp,
	pgtype.ByteaOID:       row.Bytes,
}

// keyTypes lists the types in which two values are equal only if they are spelled alike.
var keyTypes = map[oid]keyspace.KeyType{
	pgtype.Int2OID:        keyspace.Int16,
	pgtype.Int4OID:        keyspace.Int32,
	pgtype.Int8OID:        keyspace.Int64,
	pgtype.TextOID:        keyspace.Text,
	pgtype.VarcharOID:     keyspace.Text,
	pgtype.UUIDOID:        keyspace.UUID,
	pgtype.DateOID:        keyspace.Date,
	pgtype.TimestampOID:   keyspace.Timestamp,
	pgtype.TimestamptzOID: keyspace.TimestampTZ,
	pgtype.ByteaOID:       keyspace.Bytes,
}

// base sees through domains.
func (f *facts) base(id oid) oid {
	for f.types[id].Base != 0 {
		id = f.types[id].Base
	}
	return id
}

// within returns a type and all that it is made of.
func (f *facts) within(id oid) []oid {
	t, ok := f.types[id]
	if !ok {
		return nil
	}
	all := slices.Concat([]oid{id}, f.within(t.Base), f.within(t.Element), f.within(t.Bound))
	for _, field := range t.Fields {
		all = append(all, f.within(field.Type)...)
	}
	return all
}

func (f *facts) keyType(column columnFact) (keyspace.KeyType, error) {
	base := f.base(column.Type)
	kind, ok := keyTypes[base]
	switch {
	case f.types[column.Type].Kind == "e":
		return keyspace.Enum, nil
	case f.types[base].Kind == "e":
		return 0, fmt.Errorf("key column %q is a domain over an enum, which PostgreSQL cannot look up by its index; give it the enum's own type", column.Name)
	case !ok:
		return 0, fmt.Errorf("key column %q has type %s; a key must be an integer, text, varchar, uuid, date, timestamp, timestamptz, bytea or an enum, "+
			"whose values have one spelling", column.Name, f.types[base].Name)
	case slices.Contains(f.database.LooseCollations, column.Collation):
		return 0, fmt.Errorf("key column %q has a nondeterministic collation, so a key has several spellings; give it a deterministic one", column.Name)
	}
	return kind, nil
}

func (f *facts) rowType(id oid) (row.Type, error) {
	t := f.types[f.base(id)]
	switch {
	case t.OID == 0:
		return row.Type{}, fmt.Errorf("the row type of a system catalog (oid %d)", id)
	case t.OID < firstUserOID && (strings.HasPrefix(t.Name, "reg") || t.Name == "aclitem"):
		return row.Type{}, fmt.Errorf("type %s, whose text changes when another object is renamed", t.Name)
	case t.Element != 0:
		element, err := f.rowType(t.Element)
		return row.Type{Form: row.Array, Element: &element, Delimiter: f.types[t.Element].Delimiter}, err
	case t.Bound != 0:
		_, err := f.rowType(t.Bound)
		return row.Type{Form: row.String}, err
	case t.Kind == "e":
		return row.Type{Form: row.Label, Labels: slices.Sorted(slices.Values(t.Labels))}, nil
	case t.Kind == "c":
		object := row.Type{Form: row.Object}
		for _, field := range t.Fields {
			fieldType, err := f.rowType(field.Type)
			if err != nil {
				return row.Type{}, err
			}
			object.Fields = append(object.Fields, row.Column{Name: field.Name, Type: fieldType})
		}
		return object, nil
	}
	return row.Type{Form: forms[t.OID]}, nil
}

// currencyProblem says why a table's amounts of money could be wrong, if they could. The session's and the server's own currency are not in
// the fingerprint, so this is an origin.Doubt: the table keeps its plan, and its changes are followed.
func (f *facts) currencyProblem(t *table) string {
	i := slices.IndexFunc(t.columns, func(c columnFact) bool { return slices.Contains(f.within(c.Type), moneyOID) })
	var why string
	switch {
	case i < 0:
		return ""
	case f.database.MoneyDigits != 2:
		why = fmt.Sprint("which is printed with 2 decimals, while the database's lc_monetary gives it ", f.database.MoneyDigits)
	case f.database.OtherCurrency != "":
		why = "whose amounts depend on the role, since some have " + f.database.OtherCurrency
	default:
		return ""
	}
	return fmt.Sprintf("column %q uses type money, %s; list the other columns under `columns`", t.columns[i].Name, why)
}
