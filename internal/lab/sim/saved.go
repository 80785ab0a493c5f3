package sim

import (
	"bytes"
	"io"
	"slices"
	"time"

	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/cache/saved"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/placement"
)

// Saving says what nodes do with saved rows.
type Saving uint8

const (
	// NoSaves is a cluster with no data_dir.
	NoSaves Saving = iota
	// SoundDisks keep each node's last files.
	SoundDisks
	// BadDisks give back files that are old, another node's, another shard's or cluster's, torn or damaged.
	BadDisks
	// Reloads has running nodes also lose their entries and load such files. Loading must be safe at any time, and
	// so meets every turn of a history, without the losses of knowledge that restarts bring.
	Reloads
)

// savedFile is one that some node has written.
type savedFile struct {
	node  *node
	shard keyspace.Shard
	bytes []byte
}

var rowsOwner = saved.Owner{Cluster: 1, Release: "simulated", Secrets: []string{"secret"}}

// RandomRestarts is Random among nodes that save their rows, and are often killed.
var RandomRestarts = Scenario{Name: "restarts", Setup: func(l *virtual.Loop) Setup {
	setup := randomSetup(l)
	setup.Saving, setup.SteadyScouts = virtual.Pick(l, SoundDisks, BadDisks, Reloads), l.Chance(0.5)
	return setup
}, Play: func(w *World) {
	w.pass(w.Between(0, time.Second))
	kill := func(w *World, t target) { w.killNode(t.node, t.d/2) }
	killAll := func(w *World, t target) {
		for _, n := range w.nodes {
			w.killNode(n, t.d/2+w.Between(0, 100*ms))
		}
	}
	kinds := append(slices.Clone(w.some(faultKinds, 3, 5, 8)), kill, kill, killAll)
	w.playFaults(kinds, virtual.Pick(w.Loop, 500*ms, 2*time.Second), 6*time.Second)
}}

// startSaving does for a new process what package datadir does.
func (p *process) startSaving() {
	if w := p.world; w.setup.Saving != NoSaves {
		p.loading = map[keyspace.Shard]bool{}
		p.after(w.Between(0, 50*ms), p.loadAll)
		p.after(w.Between(200*ms, time.Second), p.keepSaving)
	}
}

func (p *process) keepSaving() {
	w := p.world
	if w.quiet {
		return
	}
	p.after(w.Between(200*ms, time.Second), p.keepSaving)
	if w.setup.Saving == Reloads && w.Chance(0.4) {
		p.loadAll()
		return
	}
	owner := rowsOwner
	if w.setup.Saving != SoundDisks && w.Chance(0.05) {
		owner.Cluster = placement.ClusterID(2)
	}
	finish := p.beginSave(owner)
	p.after(w.Between(0, virtual.Pick(w.Loop, ms, 500*ms)), finish)
}

// beginSave takes the places, and returns the rest of the save.
func (p *process) beginSave(owner saved.Owner) (finish func()) {
	w, save := p.world, saved.BeginSave(p.cache)
	files := make([]bytes.Buffer, len(save.Files))
	save.Create(owner, time.Time{}, time.Time{}, func(shard keyspace.Shard) (io.Writer, error) { return &files[shard], nil })
	return func() {
		for scanner, done := save.Scanner(), false; !done; {
			_, done = scanner.Step()
		}
		save.End()
		for shard := range save.Files {
			file := &save.Files[shard]
			w.logf("%s saves %d rows of shard %d: %v", p.node.id, file.Rows, shard, file.Err)
			if file.Err == nil {
				w.files = append(w.files, savedFile{p.node, keyspace.Shard(shard), files[shard].Bytes()})
			}
		}
	}
}

// readFile returns what a node finds on its disk, or nil.
func (w *World) readFile(n *node, shard keyspace.Shard) (found []byte) {
	for _, file := range w.files {
		if file.node == n && file.shard == shard {
			found = file.bytes
		}
	}
	if w.setup.Saving == SoundDisks || len(w.files) == 0 || w.Chance(0.3) {
		return found
	}
	found = slices.Clone(virtual.Pick(w.Loop, w.files...).bytes)
	switch w.IntN(10) {
	case 0:
		return found[:len(found)-w.IntN(min(len(found), 100))]
	case 1:
		found[w.IntN(len(found))] ^= 1 << w.IntN(8)
	}
	return found
}

func (p *process) loadAll() {
	w := p.world
	if len(p.cache.Ownership()) == 0 {
		p.after(5*ms, p.loadAll) // It has yet to join.
		return
	}
	for shard := range keyspace.Shard(len(w.store.Shards)) {
		file := w.readFile(p.node, shard)
		if file == nil || p.loading[shard] {
			continue
		}
		load, err := saved.Open(bytes.NewReader(file), rowsOwner, shard, time.Time{})
		if err != nil {
			w.logf("%s ignores the file of shard %d: %v", p.node.id, shard, err)
			continue
		}
		w.logf("%s begins to load shard %d", p.node.id, shard)
		p.loading[shard] = true
		drops, _ := p.cache.LastDrops(p.now(), shard)
		load.Begin(p.now(), p.cache, drops)
		// A slow disk leaves the feed time to go on, after the node has caught up.
		p.after(w.Between(0, virtual.Pick(w.Loop, ms, 2*time.Second)), func() { p.stepLoad(shard, load) })
	}
}

func (p *process) stepLoad(shard keyspace.Shard, load *saved.Load) {
	w := p.world
	if w.setup.Saving == Reloads && !w.quiet && w.Chance(0.3) {
		p.evictAll()
	}
	load.Read()
	if load.Store(p.now()) != saved.Ended {
		p.after(w.Between(0, 40*ms), func() { p.stepLoad(shard, load) })
		return
	}
	w.logf("%s has loaded shard %d: %+v, %v", p.node.id, shard, load.Tally, load.Err)
	p.loading[shard] = false
	w.counts.Loaded += int(load.Loaded)
}

// evictAll makes room for saved rows, which never replace an entry.
func (p *process) evictAll() {
	for _, key := range p.world.store.Keys {
		p.store.Update(key.Name, func(old memory.Meta, _ bool) (memory.Meta, []byte, memory.Action) { return old, nil, memory.Remove })
	}
}
