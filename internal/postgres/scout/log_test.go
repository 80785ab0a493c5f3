package scout

import (
	"encoding/binary"
	"testing"
)

// PostgreSQL 19 gave XLP_FIRST_IS_OVERWRITE_CONTRECORD the bit that XLP_BKP_REMOVABLE had, which most pages of 18 carry.
func TestAPagesFlagsAreReadByItsVersion(t *testing.T) {
	for _, c := range []struct {
		magic, flags uint16
		abandons     bool
	}{{0xD118, 0x0008, true}, {0xD118, 0x0004, false}, {0xD122, 0x0004, true}, {0xD122, 0, false}} {
		l := newLogReader(0, segmentBytes)
		l.header, l.record = make([]byte, 24), []byte("the start of a record")
		binary.LittleEndian.PutUint16(l.header, c.magic)
		binary.LittleEndian.PutUint16(l.header[2:], c.flags)
		if err := l.checkPage(0); (err == nil) != c.abandons {
			t.Errorf("version %#x with flags %#x, after half a record: %v", c.magic, c.flags, err)
		}
	}
}
