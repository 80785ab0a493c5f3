package freshet

import "testing"

func BenchmarkSessionAdvance(b *testing.B) {
	const (
		one   = "f1.0.100001.2147483650.56d1000.dHJpcHM6MTIzNDU2"
		two   = "f1.1.100001.2147483650.56d1000.dHJpcHM6NjU0MzIx"
		three = "f1.2.100001.2147483650.56d1000.dHJpcHM6NjU0MzIy"
	)
	for _, c := range []struct{ name, has, sent, next string }{
		{"unchanged", one, one, one},
		{"alone", one, one, two},
		{"multi-get drops a part again", "", one, ""},
		{"multi-get adds a part", one + "," + two, one, one + "," + three},
	} {
		b.Run(c.name, func(b *testing.B) {
			b.ReportAllocs()
			s, next := new(sessionState), []byte(c.next)
			for b.Loop() {
				s.token = c.has
				s.Advance(c.sent, next)
			}
		})
	}
}
