package dispatch

import (
	"encoding/binary"
	"encoding/json"
	"slices"
	"strings"
	"sync"

	"github.com/freshet/freshet/internal/model/column"
	"github.com/freshet/freshet/internal/model/keyspace"
)

// A row that a caller gets has a label behind it, in its spare capacity: its key, its typeID, the key's length and labelMark.
// That is how Decode, which is given only the row, knows its columns' types and names the key in an error.
const (
	labelMark    = 0xfe // in no UTF-8 text
	trailerBytes = 4 + 2 + 1
)

// typeID is an index into knownTypes. The zero ID says nothing.
type typeID uint32

// knownTypes only grows, since a row may outlive its client. It has one entry for each shape that a table has had.
var knownTypes = struct {
	sync.RWMutex
	list   []column.Type
	byJSON map[string]typeID
}{list: []column.Type{{}}, byJSON: map[string]typeID{"{}": 0}}

func identify(row column.Type) typeID {
	text, _ := json.Marshal(row) // it holds only strings and numbers
	knownTypes.Lock()
	defer knownTypes.Unlock()
	id, known := knownTypes.byJSON[string(text)]
	if !known {
		id, knownTypes.list = typeID(len(knownTypes.list)), append(knownTypes.list, row)
		knownTypes.byJSON[string(text)] = id
	}
	return id
}

// tableTypes has the type of each table's rows.
type tableTypes struct {
	byName map[string]typeID
	// few has them all too, while there are no more than fewTables. To compare their names is quicker than to hash one.
	few []tableType
}

type tableType struct {
	// prefix is what the table's keys start with.
	prefix string
	id     typeID
}

const fewTables = 8

func (t *tableTypes) learn(tables map[string]column.Type) {
	if t.byName == nil {
		t.byName = map[string]typeID{}
	}
	for table, row := range tables {
		t.byName[table] = identify(row)
	}
	t.few = nil
	if len(t.byName) <= fewTables {
		for table, id := range t.byName {
			t.few = append(t.few, tableType{table + ":", id})
		}
	}
}

// of returns the type of a key's row.
func (t *tableTypes) of(key string) typeID {
	for _, table := range t.few {
		if strings.HasPrefix(key, table.prefix) {
			return table.id
		}
	}
	table, _ := keyspace.TableName(key)
	return t.byName[table]
}

// labelled returns a copy of a row with its label. It uses buffer if that is large enough.
func labelled(buffer, row []byte, key string, id typeID) (copied, grown []byte) {
	handedOut.note(row, id)
	size := len(row) + len(key) + trailerBytes
	if buffer == nil {
		fresh := make([]byte, size)
		copy(fresh, row) // straight after the make, so that the compiler does not clear what this overwrites
		buffer = fresh[:len(row)]
	} else {
		buffer = append(slices.Grow(buffer[:0], size), row...)
	}
	buffer = append(buffer, key...)
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(id))
	buffer = append(binary.LittleEndian.AppendUint16(buffer, uint16(len(key))), labelMark)
	return buffer[:len(row):size], buffer
}

// Label returns the key and the type of a row that a receiver got. They are zero for any other row, or one that was appended to.
func Label(row []byte) (key string, columns column.Type) {
	spare := row[len(row):cap(row)]
	size := len(spare) - trailerBytes
	if size < 0 || spare[len(spare)-1] != labelMark || int(binary.LittleEndian.Uint16(spare[size+4:])) != size {
		return "", column.Type{}
	}
	knownTypes.RLock()
	defer knownTypes.RUnlock()
	if id := binary.LittleEndian.Uint32(spare[size:]); int(id) < len(knownTypes.list) {
		columns = knownTypes.list[id]
	}
	return string(spare[:size]), columns
}

// Clone copies a row together with its label.
func Clone(row []byte) []byte {
	if key, _ := Label(row); key == "" {
		return slices.Clone(row)
	}
	return slices.Clip(slices.Clone(row[:cap(row)]))[:len(row)]
}

// Recall returns the type with which this process has lately read these very bytes, or the zero Type.
func Recall(row []byte) (either column.Type) {
	ids := handedOut.find(row)
	knownTypes.RLock()
	defer knownTypes.RUnlock()
	if len(ids) == 1 {
		return knownTypes.list[ids[0]] // Or would copy it
	}
	for _, id := range ids {
		either = either.Or(knownTypes.list[id])
	}
	return either
}
