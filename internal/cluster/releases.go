package cluster

import (
	"bytes"
	"encoding/json"
	"fmt"
)

// lookupFormat is that of a Spec with look-ups. Release 0.3 passes over settings that it lacks, and stops only for a format:
//
//  1. One node is reloaded with the list last_trips, by rider. The cluster then goes back to that release.
//  2. A node whose own file never had the list takes it from etcd, as a plain table.
//  3. It answers last_trips:7 with trip 7, which is another rider's.
const lookupFormat = 2

// description is a record that holds a Spec.
type description interface{ HasLookups() bool }

func formatOf[T any](value T) int {
	if spec, ok := any(value).(description); ok && spec.HasLookups() {
		return lookupFormat
	}
	return Format
}

func newestFormat[T any]() int {
	if _, ok := any(new(T)).(description); ok {
		return lookupFormat
	}
	return Format
}

// unknownSetting returns an error if a stored Spec has a setting that this release lacks. To pass over it could go wrong:
//
//  1. A later release can hide some of a table's rows, and the operator has it do so while an older node still runs.
//  2. That node's keepers fill the hidden rows.
//  3. It learns of a member from Patroni, and writes the Spec back without the setting.
func unknownSetting(text []byte) error {
	var known envelope[struct {
		specRecord
		// Shrunk is from an earlier release, and no longer means anything.
		Shrunk json.RawMessage `json:"shrunk"`
	}]
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&known); err != nil {
		return fmt.Errorf("the cluster has a setting of a later release (%w); upgrade this node, or remove the setting by a reload of a node that knows it", err)
	}
	return nil
}
