package fresh

import (
	"reflect"
	"slices"
	"strings"

	"github.com/freshet/freshet/internal/cache/lineage"
	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// weighing lists a type's fields: those that the board goes by, and those that cannot change an answer which it gives.
type weighing struct{ posted, needless string }

// weighed has all that the rules judge by. If one of these types gains a field, the board would overlook the rule that
// comes with it. So no shard is usual until the field is listed here, and every read goes the long way.
var weighed = map[reflect.Type]weighing{
	reflect.TypeFor[View](): {
		"Shard Log NewRunAt FactsAt Cutoff Tables Ceilings Filters Applied Settled ByPrimary Bypass Disputed Catalog RowsAt",
		"Booted BootedAt LapsedAt Certain Scouted"},
	reflect.TypeFor[lineage.Log](): {"Badge History Lineage Tickets Horizon Solo", "Birthplace Quorum RenewsMark"},
	reflect.TypeFor[Layout](): {
		"Slots Shards Facts Routes references contacts seizures carriage BypassTables confinement definitions",
		"Generation Tables otherKeys overlapping Contested Owners Doubted badges aliens removed recorded RecordedSince awaited"},
	reflect.TypeFor[lineage.Lineage]():  {"runs history Current progress Unanimous notes tableRestored marks unverified", "start astray astrayFrom astrayOn badges recalled replaced segmentBytes Conferred"},
	reflect.TypeFor[lineage.Tickets]():  {"Present Restarts", "Previous Ended Seen Pages ByReplicas Epoch"},
	reflect.TypeFor[lineage.Progress](): {"Held Seen", "Unquorate Durable Heritage Twin Idle NextXID Changed recalled watching lull"},
	lineage.RunType:                     {"Run name shared suspected since floor unnoted disinherited", "member hearsay lull"},
	reflect.TypeFor[protocol.Run]():     {"History Wrote Kept UpgradedTo Changed Watched RolledBack Rollbacks Start", "Booted Held Safe Heritage Twin Idle Restored Recovery Interlude InterludeAfter NextXID Clean Interrupted"},
	reflect.TypeFor[wal.History]():      {"System Timeline Forks", "Targeted"},
	reflect.TypeFor[Cutoff]():           {"Since Floor Proven", ""},
	reflect.TypeFor[Table]():            {"Drop Entries Absences", ""},
	reflect.TypeFor[Slots]():            {"Set Generation Since", ""},
	reflect.TypeFor[Route]():            {"Claim Since", "From"},
	reflect.TypeFor[Claim]():            {"Shard Owned", "Epoch"},
	reflect.TypeFor[contact]():          {"watched newRunAt", "run confirmed silent rivalled"},
	reflect.TypeFor[seizures]():         {"below", "buckets"},
	reflect.TypeFor[confinement]():      {"doubts", "tables said saidBy toldAt standings"},
	reflect.TypeFor[carriage]():         {"uncarried", "gaps"},
	reflect.TypeFor[definitions]():      {"awaited", "configured"},
	reflect.TypeFor[Read]():             {"Key Token Mode Arrived Lasts Demand Rechecked", ""},
	reflect.TypeFor[memory.Meta]():      {"Lower Upper OwnHorizon Timeline Generation Bucket Absent TooLarge List", "Sole"},
	reflect.TypeFor[token.Part]():       {"Kind Shard Badge Epoch Position Incarnation Exact Backing unread Database ID First End Key", ""},
}

var allWeighed = len(unweighed(weighed)) == 0

// unweighed names the fields that are in neither of their type's lists.
func unweighed(types map[reflect.Type]weighing) (names []string) {
	for t, w := range types {
		listed := strings.Fields(w.posted + " " + w.needless)
		for field := range t.Fields() {
			if !slices.Contains(listed, field.Name) {
				names = append(names, t.String()+"."+field.Name)
			}
		}
	}
	return names
}
