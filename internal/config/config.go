// Package config reads a node's YAML file.
//
// A file that loads is safe to run: every default is filled in, no listener is open to the
// network without authentication, and the Spec that goes to etcd holds no secret. Every mistake
// is reported with its line, and no message repeats a value that could be a secret.
package config

import (
	"crypto/tls"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/freshet/freshet/internal/model/placement"
)

// Defaults and limits.
const (
	DefaultListen      = "127.0.0.1:7400"
	DefaultHTTP        = "127.0.0.1:7500"
	DefaultPeer        = "127.0.0.1:7600"
	DefaultMemory      = 256_000_000
	DefaultOriginLimit = 1000
	DefaultEtcdPrefix  = "/freshet"

	MinMemory    = 1_000_000
	MaxShards    = 4096
	MaxMembers   = 8
	MaxFileBytes = 4 << 20
)

// Node is one node's configuration. It is immutable once loaded.
type Node struct {
	// Path is the file that was loaded.
	Path string
	// Written is when the file was last changed, or zero if that is not known.
	Written time.Time
	Name    string
	Zone    placement.Zone

	// Listen, HTTP and Peer are the addresses to bind.
	Listen, HTTP, Peer string
	// Advertise, HTTPAdvertise and PeerAdvertise are where others reach them.
	Advertise, HTTPAdvertise, PeerAdvertise string

	// Local is the path of a Unix socket through which Go clients on this machine read the node's memory.
	// That saves them both wake-ups of a hit. It is off by default because it pays only where a node runs
	// beside the applications and holds all of their rows. Turn it on there. See journal/local-reads.md.
	Local string
	// DataDir is where the node saves its rows, so that it is warm after a restart. It is off by default because rows
	// then rest on a disk. Turn it on wherever all nodes can restart at once, or refills are slow. See journal/saved-rows.md.
	DataDir string

	// Memory is the byte limit of the entries.
	Memory int64
	// WatchMemory is the part of that which is set aside for watches.
	WatchMemory int64
	// Etcd is nil for a single node.
	Etcd    *Etcd
	Auth    Auth
	Patroni PatroniLogin
	// TLS serves all three listeners and dials other nodes. It is nil if TLS is off.
	TLS *tls.Config

	Spec Spec

	// FromEnvironment lists the secrets that a reload cannot renew.
	FromEnvironment []string

	file      *file
	flags     Flags
	password  Secrets           // database.password
	passwords map[string]Secret // taken out of URLs, by what is left of the URL
}

// Etcd says how to reach the cluster's etcd.
type Etcd struct {
	Endpoints []string
	// Prefix starts every key. It has no trailing slash.
	Prefix   string
	User     string
	Password Secret
	TLS      *tls.Config
}

// Self describes the node to the rest of the cluster.
func (n *Node) Self() placement.Node {
	return placement.Node{ID: placement.NodeID(n.Name), Addr: n.Advertise, HTTP: n.HTTPAdvertise, Peer: n.PeerAdvertise, Zone: n.Zone, Local: n.Local != ""}
}

// firstRealYear tells a file's date from the placeholders of reproducible builds, such as 1970 and 1980.
const firstRealYear = 2020

// Load reads a file, with the secrets and certificates that it names.
func Load(path string) (*Node, error) { return Flags{}.Load(path) }

// Load is the package's Load, with the flags in place of the file's settings.
func (flags Flags) Load(path string) (*Node, error) {
	text, err := readFile(path)
	if err != nil {
		return nil, err
	}
	node, err := flags.parse(path, text)
	if info, unknown := os.Stat(path); err == nil && unknown == nil && info.ModTime().Year() >= firstRealYear {
		node.Written = info.ModTime()
	}
	return node, err
}

// Parse is Load for text that has been read already. Path is used in messages, and its
// directory for relative file names.
func Parse(path string, text []byte) (*Node, error) { return Flags{}.parse(path, text) }

func (flags Flags) parse(path string, text []byte) (*Node, error) {
	doc, f, err := decode(path, text)
	if err != nil {
		return nil, err
	}
	flags.replace(f)
	node := doc.node(f)
	node.flags = flags
	if err := doc.err(); err != nil {
		return nil, err
	}
	return node, nil
}

// LoadSpec reads only a file's description of the store, so it works where the node's secrets
// are not available. It is for setting shards up, and will not guess how their rows are placed.
func LoadSpec(path string) (Spec, error) {
	text, err := readFile(path)
	if err != nil {
		return Spec{}, err
	}
	doc, f, err := decode(path, text)
	if err != nil {
		return Spec{}, err
	}
	spec, _ := doc.spec(f)
	if len(f.Shards) > 1 && f.Routing.By == "" && slices.ContainsFunc(f.Tables, Table.followsStore) {
		doc.fail("routing", "must say how the application spreads its rows over the shards, such as {by: modulo}")
	}
	return spec, doc.err()
}

func readFile(path string) ([]byte, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	text, err := io.ReadAll(io.LimitReader(f, MaxFileBytes+1))
	if err != nil {
		return nil, err
	}
	if len(text) > MaxFileBytes {
		return nil, fmt.Errorf("%s is larger than the limit of %d MiB", path, MaxFileBytes>>20)
	}
	return text, nil
}
