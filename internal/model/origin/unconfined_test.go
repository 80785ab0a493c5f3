package origin

import (
	"encoding/json"
	"testing"
)

func TestARecordOfOwnersThatNamesAMisplacedRowStillOpens(t *testing.T) {
	const stored = `{"Buckets":[{"Served":{"Shard":1,"Epoch":3}}],"Watches":null,"Misplaced":[{"Shard":0,"Table":"trips","Key":"trips:1","Number":1}]}`
	var owners Owners
	if err := json.Unmarshal([]byte(stored), &owners); err != nil || owners.Buckets[0].Served != (Tenure{1, 3}) || owners.Unconfined != nil {
		t.Errorf("got %+v, %v", owners, err)
	}
}
