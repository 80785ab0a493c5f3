package relay

import (
	"io"
	"net"
	"net/netip"
	"testing"
	"time"
)

func TestOnlyConnectionsThatOutlastAPartitionArrive(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	server, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	must(err)
	defer server.Close()
	must(server.SetDeadline(time.Now().Add(time.Minute)))
	var valve Valve
	heal := valve.Shut()
	r, err := Listen("127.0.0.1:0", To(server.Addr().String(), &valve))
	must(err)
	defer r.Close()
	dial := func(text string) *net.TCPConn {
		conn, err := net.DialTCP("tcp", nil, net.TCPAddrFromAddrPort(netip.MustParseAddrPort(r.Addr())))
		must(err)
		t.Cleanup(func() { conn.Close() })
		must(conn.SetDeadline(time.Now().Add(time.Minute)))
		_, err = conn.Write([]byte(text))
		must(err)
		return conn
	}

	patient, hasty := dial("early, "), dial("abandoned")
	must(hasty.CloseWrite())
	_, err = io.ReadAll(hasty) // until the relay has let it go
	must(err)
	heal()
	_, err = patient.Write([]byte("and late"))
	must(err)
	must(patient.CloseWrite())

	arrived, err := server.Accept()
	must(err)
	defer arrived.Close()
	if got, err := io.ReadAll(arrived); err != nil || string(got) != "early, and late" {
		t.Errorf("got %q, %v", got, err)
	}
}
