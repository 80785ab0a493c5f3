package config

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/freshet/freshet/internal/model/placement"
)

// Difference is a setting that a file and the cluster do not agree on.
type Difference struct {
	// Setting is a path such as shards[0].origin_limit.
	Setting string `json:"setting"`
	// File and Cluster are the two values as JSON, or empty where there is none.
	File    string `json:"file"`
	Cluster string `json:"cluster"`
}

func (d Difference) String() string {
	return fmt.Sprintf("%s is %s in the file and %s in the cluster", d.Setting, cmp.Or(d.File, "absent"), cmp.Or(d.Cluster, "absent"))
}

// Differences compares a file's description of the store with the cluster's. It goes by their
// JSON, so that no setting can be left out.
func (s Spec) Differences(cluster Spec) []Difference {
	return differences("", asJSON(s.Stated()), asJSON(cluster.Stated()))
}

func asJSON(s Spec) (tree any) {
	text, _ := json.Marshal(s) // a Spec always encodes
	decoder := json.NewDecoder(strings.NewReader(string(text)))
	decoder.UseNumber()
	_ = decoder.Decode(&tree)
	return tree
}

func differences(setting string, file, cluster any) (found []Difference) {
	if reflect.DeepEqual(file, cluster) {
		return nil
	}
	a, b := sections(file), sections(cluster)
	if a == nil || b == nil {
		return []Difference{{strings.TrimPrefix(setting, "."), brief(file), brief(cluster)}}
	}
	both := maps.Clone(a)
	maps.Copy(both, b)
	for _, name := range slices.SortedFunc(maps.Keys(both), func(x, y string) int { return cmp.Or(len(x)-len(y), strings.Compare(x, y)) }) {
		found = append(found, differences(setting+name, a[name], b[name])...)
	}
	return found
}

// sections returns the parts of an object or of a list of objects, by what they add to a path.
func sections(value any) map[string]any {
	parts := map[string]any{}
	switch value := value.(type) {
	case map[string]any:
		for key, part := range value {
			parts["."+key] = part
		}
	case []any:
		for i, part := range value {
			object, ok := part.(map[string]any)
			if !ok {
				return nil
			}
			if name, named := object["name"].(string); named {
				parts["["+name+"]"] = part
			} else {
				parts[indexed("", i)] = part
			}
		}
	default:
		return nil
	}
	return parts
}

func brief(value any) string {
	switch value.(type) {
	case nil:
		return ""
	case map[string]any:
		return "listed"
	}
	text, _ := json.Marshal(value) // it has just been decoded
	return string(text)
}

// Hides returns a table of which this description leaves out a column that the other caches.
func (s Spec) Hides(other Spec) (table string, hides bool) {
	for _, own := range s.Tables {
		for _, theirs := range other.Tables {
			if own.Name == theirs.Name && len(own.Columns) > 0 && (len(theirs.Columns) == 0 ||
				slices.ContainsFunc(theirs.Columns, func(column string) bool { return !slices.Contains(own.Columns, column) })) {
				return own.Name, true
			}
		}
	}
	return "", false
}

// SharesDatabase reports whether two descriptions name a database in common, as those of one
// cluster do from one change to the next.
func (s Spec) SharesDatabase(other Spec) bool {
	own := map[database]bool{}
	for _, shard := range s.Shards {
		for _, m := range shard.Members {
			own[m.database()] = true
		}
	}
	return slices.ContainsFunc(other.Shards, func(shard Shard) bool {
		return slices.ContainsFunc(shard.Members, func(m Member) bool { return own[m.database()] })
	})
}

// DatabaseNames returns what clients are told of the shard's members.
func (s Shard) DatabaseNames() (names []placement.DatabaseName) {
	for _, m := range s.Members {
		names = append(names, placement.DatabaseName(xxhash.Sum64(fmt.Appendf(nil, "%q", m.database()))))
	}
	return names
}

// SharesDatabase reports whether two descriptions of a shard name a database in common.
func (s Shard) SharesDatabase(other Shard) bool {
	return Spec{Shards: []Shard{s}}.SharesDatabase(Spec{Shards: []Shard{other}})
}

// Database is the name of the database in the member's URL.
func (m Member) Database() string { return m.database().name }
