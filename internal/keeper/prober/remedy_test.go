package prober

import (
	"testing"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/keeper/proof"
)

func TestARefusalAdvisesToMarkAMemberOutOnlyIfAnotherIsInService(t *testing.T) {
	remedy := func(others ...config.Member) string {
		spec := config.Shard{Members: append([]config.Member{{Name: "a", URL: "postgres://a/db"}}, others...)}
		ledger := proof.NewLedger(spec)
		ledger.Silent(0, 1)
		return New(0, Config{Spec: spec}, nil, nil, ledger).remedy(0)
	}
	if alone, last, one := remedy(), remedy(config.Member{Name: "b", Out: true}), remedy(config.Member{Name: "b"}); alone != "" || last != "" || one == "" {
		t.Errorf("got %q, %q and %q", alone, last, one)
	}
}
