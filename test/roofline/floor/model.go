//go:build linux && (amd64 || arm64)

package main

import (
	"fmt"
	"math"
	"os"
	"text/tabwriter"
)

// Tramline's size, by the second. Applications send every 1.5 ms, and keepers every 4.
const (
	tramlineReads   = 2_000_000
	tramlineChanges = 60_000 // writes and fills
	tramlineApps    = 200
	tramlineNodes   = 20
	appTurns        = 1000 / 1.5
	feedTurns       = 250
	rowKB           = rowBytes / 1024.0
)

// budget is a layout's least cost in cores, by cause.
type budget struct {
	name                  string
	rows, messages, wakes float64
}

// budgets counts the steps that each layout cannot avoid. A node wakes once for each turn of the applications.
func (m machine) budgets() []budget {
	const turns = tramlineApps * appTurns
	served := tramlineReads * (m.RowBatched + rowKB*m.MessageKB)
	fed := tramlineChanges * (m.Change + rowKB*m.MessageKB)
	feedMessages := func(senders float64) float64 { return senders * tramlineNodes * feedTurns * m.PacedMessage }
	wakes := (turns + tramlineNodes*appTurns) * m.Sleep
	nodesReached := tramlineNodes * (1 - math.Exp(-float64(tramlineReads)/turns/tramlineNodes))
	return []budget{
		{"slots", served + 2*fed, turns*2*(m.PacedMessage+(nodesReached-1)*m.Message) + feedMessages(tramlineNodes), wakes},
		{"copies", served + tramlineNodes*fed, turns*2*m.PacedMessage + feedMessages(2), wakes},
		{"mapped", tramlineReads*(m.RowSmallPages+m.Clock) + tramlineNodes*fed, feedMessages(2), 2 * tramlineNodes * feedTurns * m.Sleep},
	}
}

func (m machine) print() {
	w := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	defer w.Flush()
	fmt.Fprintf(w, "step\tns\tcycles at %.1f GHz\n", 1/m.Cycle)
	for _, step := range []struct {
		name string
		ns   float64
	}{
		{"memory: one dependent load", m.Memory},
		{"memory: copy 1 KB", m.CopyKB},
		{"row: alone", m.Row},
		{"row: alone, on 4 KB pages", m.RowSmallPages},
		{"row: among 16", m.RowBatched},
		{"row: rewritten, among 16", m.Change},
		{"clock: Go's", m.Clock},
		{"clock: a system call", m.BootClock},
		{"goroutine: block and resume", m.Handoff},
		{"AES-GCM: 1 KB", m.SealKB},
		{"message: TCP", m.Message},
		{"message: TCP, at 1 ms intervals", m.PacedMessage},
		{"message: each KB more", m.MessageKB},
		{"message: Unix socket", m.UnixMessage},
		{"wake: a thread's timer", m.Sleep},
		{"exchange: both threads sleep", m.Exchange},
		{"exchange: its wait", m.RoundTrip},
	} {
		fmt.Fprintf(w, "%s\t%.0f\t%.0f\n", step.name, step.ns, step.ns/m.Cycle)
	}
	fmt.Fprintln(w, "\ncores for Tramline\trows\tmessages\twakes\tall\tµs a read")
	for _, b := range m.budgets() {
		all := b.rows + b.messages + b.wakes
		fmt.Fprintf(w, "%s\t%.1f\t%.1f\t%.1f\t%.1f\t%.1f\n", b.name, b.rows/1e9, b.messages/1e9, b.wakes/1e9, all/1e9, all/tramlineReads/1e3)
	}
}
