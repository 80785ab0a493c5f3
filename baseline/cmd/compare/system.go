package main

import (
	"fmt"
	"strings"
	"time"

	"github.com/freshet/freshet/baseline/deployment"
	"github.com/freshet/freshet/internal/lab/bench"
)

// system is a cache and its client, written NAME or NAME@LINGER.
type system struct {
	// server is a key of deployment.Servers. It is empty for Freshet and for null.
	server string
	// null has no cache.
	null bool
	// blocking gives each call a goroutine, where the others use callbacks.
	blocking, autoPipeline bool
	// replicas and clientCache are as in deployment.Options, and local reads a Freshet node's memory or a replica's Unix socket.
	replicas, clientCache, local bool
	// linger is how long the client gathers reads. Zero leaves Freshet's default.
	linger time.Duration
}

const (
	null        = "null"
	systemsHelp = "null (the bench alone), freshet, freshet-local, memcached, valkey (one MGET for each batch), valkey-replicas, valkey-local, " +
		"rueidis (Valkey, auto-pipelined) or rueidis-cache, each with an optional -blocking and batching delay, as in valkey-blocking@1ms"
)

var systems = map[string]system{
	null:              {null: true},
	"freshet":         {},
	"freshet-local":   {local: true},
	"valkey-replicas": {server: "valkey", linger: time.Millisecond, replicas: true},
	"valkey-local":    {server: "valkey", linger: time.Millisecond, replicas: true, local: true},
	"rueidis-cache":   {server: "valkey", blocking: true, autoPipeline: true, clientCache: true},
	"memcached":       {server: "memcached", linger: time.Millisecond},
	"valkey":          {server: "valkey", linger: time.Millisecond},
	"rueidis":         {server: "valkey", linger: time.Millisecond, blocking: true, autoPipeline: true},
}

func parseSystem(text string) (s system, err error) {
	name, linger, hasLinger := strings.Cut(text, "@")
	name, blocking := strings.CutSuffix(name, "-blocking")
	s, known := systems[name]
	s.blocking = s.blocking || blocking
	if !known {
		return s, fmt.Errorf("there is no system %q; choose %s", name, systemsHelp)
	}
	if hasLinger {
		if s.linger, err = time.ParseDuration(linger); err == nil && s.linger == 0 && s.server == "" {
			s.linger = -1
		}
	}
	return s, err
}

func isBaseline(text string) bool {
	s, _ := parseSystem(text)
	return s.server != ""
}

func isNull(text string) bool {
	s, _ := parseSystem(text)
	return s.null
}

// nullFor names the null that is driven as a system is. Handing each call to a goroutine is the bench's
// work, and costs the same whatever that goroutine then calls.
func nullFor(text string) string {
	if s, _ := parseSystem(text); s.blocking {
		return null + "-blocking"
	}
	return null
}

func (s system) baseline() deployment.Options {
	return deployment.Options{Server: s.server, Linger: s.linger, AutoPipeline: s.autoPipeline, ClientCache: s.clientCache, Replicas: s.replicas, Local: s.local}
}

func (s system) connector() bench.Connector {
	switch {
	case s.null:
		return bench.ConnectNull
	case s.server == "":
		return bench.ConnectFreshet
	default:
		return s.baseline().Connect
	}
}
