// Package pgxtx finds out three things about a pgx transaction that pgx has no way to ask, and
// keeps pgx.BeginFunc from failing a transaction that has committed.
//
// It relies on names that pgx does not export. The tests of Session.Commit fail if a new release
// of pgx changes them.
package pgxtx

import (
	"bytes"
	"fmt"
	"reflect"
	"runtime"
	"runtime/debug"
	"slices"

	"github.com/jackc/pgx/v5"
)

// Facts say what tx.Commit would do, and who will call it.
type Facts struct {
	// Outermost says that the transaction is surely not nested in another. The other facts are known only then.
	Outermost bool
	// CommitQuery is that of its pgx.TxOptions.
	CommitQuery string
	// InBeginFunc says that the caller runs inside the pgx.BeginFunc that owns the transaction.
	InBeginFunc bool
}

// maxWrappers ends the search in a wrapper that refers to itself.
const maxWrappers = 16

// Inspect looks through the wrappers around a transaction, such as a pool's.
func Inspect(tx pgx.Tx) (facts Facts) {
	// A wrapper's fields do not say which of them it stands for. But it passes this call on, and pgx's answer holds the receiver.
	own := reflect.ValueOf(tx.LargeObjects()).FieldByName("tx")
	if !own.IsValid() || own.IsNil() || own.Elem().Type().String() != "*pgx.dbTx" {
		return facts
	}
	facts.Outermost = true
	if query := own.Elem().Elem().FieldByName("commitQuery"); query.Kind() == reflect.String {
		facts.CommitQuery = query.String()
	}
	facts.InBeginFunc = inBeginFunc(tx)
	return facts
}

// inBeginFunc reports whether a pgx.BeginFunc among the callers owns tx, or a transaction that it wraps.
func inBeginFunc(tx pgx.Tx) (found bool) {
	owners := beginFuncCalls()
	owned := func(address uintptr) {
		found = found || bytes.Contains(owners, fmt.Appendf(nil, " %#x", address))
	}
	value := reflect.ValueOf(&tx).Elem()
	for range maxWrappers {
		if value.Kind() == reflect.Interface {
			owned(value.InterfaceData()[1]) //nolint:staticcheck // nothing else gives the address of a wrapper that is passed by value
			value = value.Elem()
		}
		if value.Kind() == reflect.Pointer {
			owned(value.Pointer())
			value = value.Elem()
		}
		if value.Kind() != reflect.Struct {
			break
		}
		value = wrapped(value)
	}
	return found
}

// wrapped returns the transaction that a struct embeds, or else the first among its fields, or the zero Value.
func wrapped(wrapper reflect.Value) (first reflect.Value) {
	for declared, field := range wrapper.Fields() {
		content := field
		if field.Kind() == reflect.Interface {
			content = field.Elem()
		}
		switch {
		case !content.IsValid() || !content.Type().Implements(reflect.TypeFor[pgx.Tx]()):
		case declared.Anonymous:
			return field
		case !first.IsValid():
			first = field
		}
	}
	return first
}

// beginFuncCalls returns the lines of the caller's stack trace that are calls of pgx.BeginFunc.
// Each shows the address of its transaction among the arguments.
func beginFuncCalls() (calls []byte) {
	if !mayBeInBeginFunc() {
		return nil
	}
	for line := range bytes.Lines(debug.Stack()) {
		if bytes.HasPrefix(line, []byte(beginFunc+"(")) {
			calls = append(calls, line...)
		}
	}
	return calls
}

const beginFunc = "github.com/jackc/pgx/v5.beginFuncExec"

// mayBeInBeginFunc spares most commits the trace, which takes ten times as long, under a lock of the whole process.
func mayBeInBeginFunc() bool {
	var returns [128]uintptr
	depth := runtime.Callers(0, returns[:])
	return depth == len(returns) || slices.ContainsFunc(returns[:depth], func(pc uintptr) bool { return runtime.FuncForPC(pc-1).Name() == beginFunc })
}
