package cpus

import (
	"fmt"
	"os/exec"
	"slices"
	"testing"
)

func TestOnlyALargeMachineKeepsProcessorsFromTheStore(t *testing.T) {
	for all, want := range map[int]int{0: 0, 2: 2, 15: 15, 16: 11, 32: 22} {
		if got := len(make(Set, all).ForStore()); got != want {
			t.Errorf("the store gets %d of %d processors, want %d", got, all, want)
		}
	}
}

func TestAChildIsConfinedAndItsParentIsNot(t *testing.T) {
	before, err := Mine()
	if err != nil {
		t.Fatal(err)
	}
	last := before[len(before)-1]
	var line []byte
	err = Set{last}.Confine(func() (err error) {
		line, err = exec.Command("grep", "Cpus_allowed_list", "/proc/self/status").Output()
		return err
	})
	if want := fmt.Sprintf("Cpus_allowed_list:\t%d\n", last); err != nil || string(line) != want {
		t.Errorf("the child has %q, want %q: %v", line, want, err)
	}
	if after, err := Mine(); err != nil || !slices.Equal(after, before) {
		t.Errorf("the parent has %v, and had %v: %v", after, before, err)
	}
}
