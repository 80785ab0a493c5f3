package fill

import (
	"testing"
)

func TestEachMemberCanHaveItsOwnPassword(t *testing.T) {
	const member = "postgres://freshet@member.invalid/shop"
	config, err := configure(member, Options{Password: func(url string) string { return "for " + url }})
	if err != nil || config.User != "freshet" || config.Password != "for "+member {
		t.Errorf("got %+v (%v)", config, err)
	}
}
