// Package pgxtx lets Session.Commit end a transaction that other code has begun. Session.Write
// begins its own, and needs none of this.
//
// Pgx cannot be asked whether a transaction is a savepoint, or what its commit would send. Nor can
// it be told that the commit has been sent. So this package reads two of its unexported fields, and
// replaces the transaction's value. If a release of pgx lacks them, Find fails and nothing is committed.
// journal/write-owns-the-transaction.md shows why no exported call will do.
package pgxtx

import (
	"errors"
	"fmt"
	"reflect"

	"github.com/jackc/pgx/v5"
)

// Outermost is a transaction that is not nested in another.
type Outermost struct {
	// CommitQuery is that of its pgx.TxOptions.
	CommitQuery string
	// value is pgx's own struct, and committed what MarkCommitted puts there.
	value, committed reflect.Value
}

var (
	errNested     = errors.New("this is a savepoint, or a wrapper that does not pass on LargeObjects; pass the outermost transaction")
	errUnknownPgx = errors.New("Session.Commit does not know this release of pgx; use Session.Write")
)

// Find looks through the wrappers around a transaction, such as a pool's.
func Find(tx pgx.Tx) (Outermost, error) {
	if tx.Conn() == nil {
		return Outermost{}, errNested
	}
	standIn, err := newCommitted(tx.Conn().Config)
	if err != nil {
		return Outermost{}, fmt.Errorf("%w: %w", errUnknownPgx, err)
	}
	// A wrapper's fields do not say which of them it stands for. But it passes this call on, and pgx's answer holds the receiver.
	return findIn(reflect.ValueOf(tx.LargeObjects()), reflect.ValueOf(standIn))
}

func findIn(largeObjects, committed reflect.Value) (Outermost, error) {
	own := largeObjects.FieldByName("tx")
	if own.Kind() != reflect.Interface || committed.Kind() != reflect.Pointer {
		return Outermost{}, errUnknownPgx
	}
	if own.IsNil() || own.Elem().Type() != committed.Type() {
		return Outermost{}, errNested
	}
	value := reflect.NewAt(committed.Type().Elem(), own.Elem().UnsafePointer()).Elem()
	query := value.FieldByName("commitQuery")
	if query.Kind() != reflect.String {
		return Outermost{}, errUnknownPgx
	}
	return Outermost{CommitQuery: query.String(), value: value, committed: committed.Elem()}, nil
}

// MarkCommitted makes the next Commit of a transaction that has been closed return nil, and send nothing.
// Without it:
//
//  1. Session.Commit commits inside pgx.BeginFunc, and closes the transaction to free its connection.
//  2. BeginFunc commits too, and returns pgx.ErrTxClosed.
//  3. Its caller takes the write for failed, and repeats it.
func (o Outermost) MarkCommitted() { o.value.Set(o.committed) }

// IsMarked reports whether MarkCommitted has been called for tx.
func IsMarked(tx pgx.Tx) bool {
	conn := tx.Conn()
	if conn == nil {
		return false
	}
	_, marked := conn.PgConn().Conn().(*noServer)
	return marked
}
