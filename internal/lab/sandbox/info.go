package sandbox

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
)

// InfoFile is the file in the sandbox's directory that holds its Info while it runs.
const InfoFile = "sandbox.json"

// Info describes a sandbox at one moment.
type Info struct {
	Nodes  []NodeInfo  `json:"nodes"`
	Shards []ShardInfo `json:"shards"`
	// Buckets is how many there are. A row's bucket is its id modulo Buckets. It is zero under an Application's own routing.
	Buckets int `json:"buckets"`
	// Moved maps each bucket that is not on its first shard, bucket modulo shards, to its owner.
	Moved map[int]int `json:"moved"`
	// FillURL is the first shard's primary, with the tier's credentials.
	FillURL string `json:"fill_url"`
	// Control is the Unix socket that takes faults.
	Control string `json:"control"`
}

// State is the condition of a process.
type State string

// The states.
const (
	Running State = "running"
	Paused  State = "paused"
	Down    State = "down"
)

// Role is a member's part in its shard.
type Role string

// The roles. A primary keeps its role, dead or alive, until another is promoted. It is then
// Replaced until it has rejoined.
const (
	Primary  Role = "primary"
	Replica  Role = "replica"
	Replaced Role = "replaced"
)

// NodeInfo describes a cache node.
type NodeInfo struct {
	Name string `json:"name"`
	Zone string `json:"zone"`
	// Addr is for clients, and HTTP for the admin API.
	Addr string `json:"addr"`
	HTTP string `json:"http"`
	// Local is its Unix socket, if it has one.
	Local string `json:"local,omitempty"`
	// Config is the path of its configuration file.
	Config string `json:"config"`
	// PID is that of its last process. It never turns to 0, which kill would take for a group.
	PID   int   `json:"pid"`
	State State `json:"state"`
}

// ShardInfo describes a shard.
type ShardInfo struct {
	Members []MemberInfo `json:"members"`
}

// MemberInfo describes a PostgreSQL server.
type MemberInfo struct {
	Name string `json:"name"`
	Zone string `json:"zone"`
	// DSN is a superuser URL, and TierURL the one that nodes use. Both are subject to faults.
	DSN     string `json:"dsn"`
	TierURL string `json:"tier_url"`
	Role    Role   `json:"role"`
	// PID is that of its last postmaster.
	PID   int   `json:"pid"`
	State State `json:"state"`
}

// Info describes the sandbox as it is now.
func (s *Sandbox) Info() Info {
	s.mu.Lock()
	info := Info{Nodes: []NodeInfo{}, Control: s.control}
	s.mu.Unlock()
	info.Buckets, info.Moved = len(s.gate.buckets), s.gate.moved()
	if app := s.opts.Application; app != nil && !app.usualRouting {
		info.Buckets = 0
	}
	for _, n := range s.allNodes() {
		info.Nodes = append(info.Nodes, n.info())
	}
	for _, sh := range s.shards {
		info.Shards = append(info.Shards, sh.info())
	}
	info.FillURL = pgshard.TierURLAt(s.shards[0].primary().addr)
	return info
}

// PrimaryFor returns the DSN of the primary that owns the row with the given id.
func (i Info) PrimaryFor(id int64) (string, error) {
	if i.Buckets == 0 {
		return "", fmt.Errorf("the tables have their own routing; get the shard from freshet explain, and its URL from %s", InfoFile)
	}
	if len(i.Shards) > 0 {
		b := bucketOf(id, i.Buckets)
		owner, moved := i.Moved[b]
		if !moved {
			owner = b % len(i.Shards)
		}
		for _, m := range i.Shards[owner].Members {
			if m.Role == Primary {
				return m.DSN, nil
			}
		}
	}
	return "", fmt.Errorf("%s names no primary for id %d", InfoFile, id)
}

func stateOf(alive, awake bool) State {
	switch {
	case awake:
		return Running
	case alive:
		return Paused
	default:
		return Down
	}
}

// ReadInfo reads the description of the sandbox that runs in dir.
func ReadInfo(dir string) (info Info, err error) {
	text, err := os.ReadFile(filepath.Join(dir, InfoFile))
	if errors.Is(err, fs.ErrNotExist) {
		return info, notRunning(dir)
	} else if err != nil {
		return info, err
	}
	if err := json.Unmarshal(text, &info); err != nil {
		return info, fmt.Errorf("read %s: %w", filepath.Join(dir, InfoFile), err)
	}
	return info, nil
}

func notRunning(dir string) error {
	return fmt.Errorf("no sandbox is running in %s; start one with freshet sandbox up --dir", dir)
}

// publish replaces sandbox.json in one step. It holds a password, so only its owner may read it.
func (s *Sandbox) publish() error {
	s.publishing.Lock()
	defer s.publishing.Unlock()
	if !s.published {
		return nil
	}
	text, err := json.MarshalIndent(s.Info(), "", "  ")
	if err != nil {
		return err
	}
	draft := s.path("." + InfoFile)
	if err := os.WriteFile(draft, append(text, '\n'), 0o600); err != nil {
		return err
	}
	return os.Rename(draft, s.path(InfoFile))
}

func (s *Sandbox) unpublish() error {
	s.publishing.Lock()
	defer s.publishing.Unlock()
	s.published = false
	if err := os.Remove(s.path(InfoFile)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// report logs a change, and brings sandbox.json up to date.
func (s *Sandbox) report(format string, args ...any) {
	s.opts.Log.Info(fmt.Sprintf(format, args...))
	if err := s.publish(); err != nil {
		s.opts.Log.Error("cannot update "+InfoFile, "error", err)
	}
}
