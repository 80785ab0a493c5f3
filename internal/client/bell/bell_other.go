//go:build !linux

package bell

type event struct{}

func newEvent(func()) *event      { return nil }
func (*event) signal()            {}
func (*event) close()             {}
func newKernelAlarm(func()) Alarm { return nil }
