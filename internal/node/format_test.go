package node

import (
	"flag"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/cluster/codec"
	"github.com/freshet/freshet/internal/protocol"
)

var update = flag.Bool("update", false, "for a release, put the messages' fields in "+fieldsFile)

// fieldsFile has the fields of the last release.
const fieldsFile = "testdata/fields.txt"

// Nodes match fields by name and kind. One that is renamed, retyped or removed would be zero to the release before.
func TestMessagesKeepTheFieldsThatTheReleaseBeforeReads(t *testing.T) {
	text, err := os.ReadFile(fieldsFile)
	if err != nil {
		t.Fatal(err)
	}
	messages := codec.New[protocol.Message]()
	listed, present := strings.Split(strings.TrimSpace(string(text)), "\n"), messages.Fields()
	for _, field := range listed {
		if !slices.Contains(present, field) {
			t.Errorf("%q is gone. Bring it back, or, if no release from peer.OldestFormat on relies on it, delete its line in %s", field, fieldsFile)
		}
	}
	if *update && !t.Failed() {
		if err := os.WriteFile(fieldsFile, []byte(strings.Join(present, "\n")+"\n"), 0o644); err != nil {
			t.Fatal(err)
		}
		return
	}
	for _, field := range messages.Needed(listed) {
		t.Errorf("%q is new, and the last release would discard each message that sets it; see internal/cluster/peer/format.go", field)
	}
}
