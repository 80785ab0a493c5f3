package ports

import (
	"net/netip"
	"strings"
	"testing"
)

func TestFreePortsStayInTheAllowedRange(t *testing.T) {
	for _, text := range []string{"", "7600", "0-5", "9-8", "1-65536", "1-2x"} {
		if new(Range).Set(text) == nil {
			t.Errorf("%q is taken for a range", text)
		}
	}
	if err := Allowed.Set("11900-11919"); err != nil {
		t.Fatal(err)
	}
	defer func() { Allowed = Range{} }()
	var claims Claims
	defer claims.Release()
	for claimed := 0; ; claimed++ {
		addr, err := claims.Free("127.0.0.1")
		if err != nil {
			if claimed == 0 || !strings.Contains(err.Error(), "11900-11919") {
				t.Errorf("after %d ports: %v", claimed, err)
			}
			return
		}
		if port := netip.MustParseAddrPort(addr).Port(); port < 11900 || port > 11919 {
			t.Fatalf("got %s", addr)
		}
	}
}
