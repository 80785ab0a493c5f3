package shardtest

import (
	"net/url"
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
)

// URLOf returns a member's URL for a role whose password is its name.
func URLOf(t testing.TB, m *pgshard.Member, role string) string {
	t.Helper()
	address, err := url.Parse(m.DSN)
	Must(t, err)
	address.User = url.UserPassword(role, role)
	return address.String()
}
