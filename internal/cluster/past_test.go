package cluster

import "testing"

// upgraded starts a node on a past that the release before has written.
func upgraded(t *testing.T, text, past string) (*world, *Cluster) {
	w := newWorld(t)
	w.joinWith("a", w.addr(), text).Close()
	_, err := w.client.Put(t.Context(), "/freshet/past/0", `{"format":1,"value":`+past+`}`)
	must(t, err)
	return w, w.joinWith("a", w.addr(), text)
}

func TestAnUpgradeEndsNoRefusal(t *testing.T) {
	t.Parallel()
	const census = `"System":7,"Timeline":1,"Members":[18446744073709551615,2],"Seats":null,"Others":null,"Waived":null,"Disowned":null`
	for what, c := range map[string]struct {
		past   string
		rivals int
	}{
		"a standby that is connected": {`{"Census":{` + census + `,"Strangers":[{"PID":4,"Name":"dr","Gone":false,"Not":null}],"Unlisted":1}}`, 0},
		"a standby that has left":     {`{"Census":{` + census + `,"Strangers":[{"PID":4,"Name":"dr","Gone":true,"Not":null}],"Unlisted":1}}`, 1},
		"a count of standbys":         {`{"Census":{` + census + `,"Unlisted":1}}`, 1},
		"a second primary":            {`{"Census":{` + census + `},"Rivals":[{"Name":"y","Kind":1},{"Name":"y","Kind":2}]}`, 1},
		"a usurper":                   {`{"Census":{` + census + `},"Rivals":[{"Name":"z","Server":"z:5432","Kind":3}]}`, 1},
	} {
		t.Run(what, func(t *testing.T) {
			w, a := upgraded(t, file("xy", 1), c.past)
			must(t, a.TidyPast(t.Context(), 0))
			if got := w.joinWith("b", w.addr(), file("xy", 1)).View().Records[0]; len(got.Rivals) != c.rivals {
				t.Fatalf("the first record is %+v", got)
			}
			must(t, a.Order(t.Context(), 0, "x"))
			if got := a.View().Records[0]; len(got.Rivals) > 0 {
				t.Errorf("after the operator's word, the record is %+v", got)
			}
		})
	}
}

func TestAnOldLineageStandsInForAShardsAccount(t *testing.T) {
	const history = `{"System":7,"Timeline":1,"Forks":null,"Targeted":null}`
	_, a := upgraded(t, file("x", 1), `{"Lineage":{"Booted":2,"History":`+history+`,"Rollbacks":0,"Earlier":[{"Booted":1,"History":`+history+`,
		"Start":{"Replayed":8,"Resumed":8},"Held":900,"Wrote":{"Replayed":100,"Resumed":100},"Kept":{"Replayed":100,"Resumed":100},
		"Safe":18446744073709551615,"UpgradedTo":0,"Suspicion":{"Branch":{"Replayed":0,"Resumed":0},"Unless":0}}]}}`)
	if got := a.Remains(); len(got) != 1 || got[0].History.System != 7 || len(got[0].Runs) != 1 || !got[0].Runs[0].Wrote.Lacks(200) {
		t.Errorf("the accounts are %+v", got)
	}
}
