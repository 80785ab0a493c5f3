package keeper

import (
	"testing"

	"github.com/freshet/freshet/internal/config"
)

func TestARefusalAdvisesToMarkAMemberOutOnlyIfAnotherIsInService(t *testing.T) {
	remedy := func(others ...config.Member) string {
		return New(0, Config{Spec: config.Shard{Members: append([]config.Member{{Name: "a"}}, others...)}}, 0, nil).remedy(0)
	}
	if alone, last, one := remedy(), remedy(config.Member{Name: "b", Out: true}), remedy(config.Member{Name: "b"}); alone != "" || last != "" || one == "" {
		t.Errorf("got %q, %q and %q", alone, last, one)
	}
}
