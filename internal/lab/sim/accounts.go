package sim

import (
	"slices"

	"github.com/freshet/freshet/internal/protocol"
)

// shareAccounts reads etcd's accounts of the shards, and writes those of which the process is the first keeper.
func (p *process) shareAccounts() {
	w := p.world
	p.cache.RecallRemains(w.accounts)
	for _, r := range p.runners {
		account, sure := p.cache.Present(p.now(), r.shard.Number)
		if r.config.Rank != 0 || !sure || w.noAccounts {
			continue
		}
		i := slices.IndexFunc(w.accounts, func(stored protocol.Remains) bool { return stored.Name() == account.Name() })
		if i < 0 {
			w.accounts = append(w.accounts, account)
		} else if !account.SaysAsMuch(&w.accounts[i]) {
			w.accounts[i] = account
		}
	}
}
