package cluster

import (
	"bytes"
	"encoding/json"
	"fmt"
)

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
