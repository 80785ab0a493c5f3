package ports

import "testing"

func TestAClosedListenerFreesItsPortThoughAChildHoldsACopy(t *testing.T) {
	var claims Claims
	defer claims.Release()
	addr, err := claims.Free("127.0.0.1")
	if err != nil {
		t.Fatal(err)
	}
	for range 2 {
		l, err := Listen(addr)
		if err != nil {
			t.Fatal(err)
		}
		childs, err := l.(listener).File()
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { childs.Close() })
		l.Close()
	}
}
