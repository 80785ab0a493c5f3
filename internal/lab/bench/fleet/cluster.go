// Package fleet runs a workload's servers on several machines.
//
// Every machine is started with the same cluster file, workload and start time, and works out its
// own part from them: what to run, on which ports, and when to break it. No machine takes orders
// from another, and none listens for any. Each leaves a record, and the records are merged later.
package fleet

import (
	"bytes"
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"net"
	"net/url"
	"os"
	"slices"
	"strconv"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/freshet/freshet/internal/config"
)

// SecretVar names the environment variable from which all of a cluster's passwords are derived.
const SecretVar = "FRESHET_CLUSTER_SECRET"

const (
	shortestSecret  = 16
	membersPerShard = 3
	portsPerEtcd    = 2
	portsPerNode    = 3
	portsPerMember  = 2
)

// Cluster says which host runs what. A host may appear any number of times.
type Cluster struct {
	// Etcd has a host for each zone. Node i is in zone i, and member i of shard s in zone s+i, modulo their number.
	Etcd  hostList `yaml:"etcd"`
	Nodes []string `yaml:"nodes"`
	// Shards gives three hosts for each shard. The first starts as the primary.
	Shards [][]string `yaml:"shards"`
	// Addresses is for hosts whose name is not their address.
	Addresses map[string]string `yaml:"addresses"`
	// PortBase is the first of the consecutive ports that the cluster uses.
	PortBase int `yaml:"port_base"`
	// ClockErrorMS is the most that any clock may differ from that of shard 0's first host.
	ClockErrorMS float64 `yaml:"clock_error_ms"`

	secret string
}

// hostList may be written as a single name.
type hostList []string

// UnmarshalYAML implements yaml.Unmarshaler.
func (l *hostList) UnmarshalYAML(n *yaml.Node) error {
	if n.Kind == yaml.ScalarNode {
		*l = hostList{n.Value}
		return nil
	}
	return n.Decode((*[]string)(l))
}

// Load reads a cluster file, and the secret from the environment.
func Load(path string) (*Cluster, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read cluster: %w", err)
	}
	c := &Cluster{PortBase: 7000, ClockErrorMS: 50, secret: os.Getenv(SecretVar)}
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	decoder.KnownFields(true)
	if err = decoder.Decode(c); err == nil {
		err = c.check()
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if len(c.secret) < shortestSecret {
		return nil, fmt.Errorf("set %s to the same random text of at least %d characters on every machine", SecretVar, shortestSecret)
	}
	return c, nil
}

func (c *Cluster) check() error {
	for shard, hosts := range c.Shards {
		if len(hosts) != membersPerShard {
			return fmt.Errorf("shard %d has %d hosts; give %d", shard, len(hosts), membersPerShard)
		}
	}
	switch {
	case min(len(c.Etcd), len(c.Nodes), len(c.Shards)) == 0 || slices.Contains(c.hosts(), ""):
		return errors.New("a cluster needs etcd, nodes and shards, and no host name may be empty")
	case c.PortBase < 1 || c.PortBase+c.Ports() > 1<<16:
		return fmt.Errorf("port_base is %d, but the cluster's %d ports must lie between 1 and 65535", c.PortBase, c.Ports())
	case !(c.ClockErrorMS >= 0 && c.ClockErrorMS <= 200):
		return fmt.Errorf("clock_error_ms is %g; it must be 0 to 200, or a second's origin reads cannot be added up", c.ClockErrorMS)
	}
	return nil
}

func (c *Cluster) hosts() []string {
	all := slices.Concat(append([][]string{c.Etcd, c.Nodes}, c.Shards...)...)
	slices.Sort(all)
	return slices.Compact(all)
}

// Ports returns how many ports the cluster uses.
func (c *Cluster) Ports() int {
	return c.etcdPorts() + portsPerNode*len(c.Nodes) + portsPerMember*membersPerShard*len(c.Shards)
}

func (c *Cluster) clockError() time.Duration {
	return time.Duration(c.ClockErrorMS * float64(time.Millisecond))
}

// password returns the cluster's password for one right. It reveals nothing about the others.
func (c *Cluster) password(right string) string {
	mac := hmac.New(sha256.New, []byte(c.secret))
	mac.Write([]byte(right))
	return hex.EncodeToString(mac.Sum(nil)[:16])
}

// endpoint is a port of a host.
type endpoint struct {
	host string
	port int
}

func (e endpoint) String() string { return net.JoinHostPort(e.host, strconv.Itoa(e.port)) }

// listen returns what to bind. A machine's own name often resolves to an address that the others
// cannot reach, so off loopback it is every interface.
func (e endpoint) listen() endpoint {
	if !config.IsLoopback(e.host) {
		e.host = "0.0.0.0"
	}
	return e
}

func (c *Cluster) at(host string, offset int) endpoint {
	return endpoint{cmp.Or(c.Addresses[host], host), c.PortBase + offset}
}

func (c *Cluster) etcdPorts() int { return portsPerEtcd * len(c.Etcd) }

func (c *Cluster) etcd(number int) (clients, peer endpoint) {
	return c.at(c.Etcd[number], portsPerEtcd*number), c.at(c.Etcd[number], portsPerEtcd*number+1)
}

func (c *Cluster) etcdURLs() (urls []string) {
	for number := range c.Etcd {
		clients, _ := c.etcd(number)
		urls = append(urls, "http://"+clients.String())
	}
	return urls
}

func (c *Cluster) node(number int) (clients, http, peer endpoint) {
	host, first := c.Nodes[number], c.etcdPorts()+portsPerNode*number
	return c.at(host, first), c.at(host, first+1), c.at(host, first+2)
}

// member returns PostgreSQL's own port, for writers and replicas, and that of the proxy that
// counts the tier's reads.
func (c *Cluster) member(shard, number int) (direct, proxy endpoint) {
	host := c.Shards[shard][number]
	first := c.etcdPorts() + portsPerNode*len(c.Nodes) + portsPerMember*(membersPerShard*shard+number)
	return c.at(host, first), c.at(host, first+1)
}

func (c *Cluster) databaseURL(user string, at endpoint) string {
	return (&url.URL{
		Scheme: "postgres", User: url.UserPassword(user, c.password(user)), Host: at.String(), Path: "/postgres", RawQuery: "sslmode=disable",
	}).String()
}

const superuser = "postgres"

func (c *Cluster) dsn(shard, number int) string {
	direct, _ := c.member(shard, number)
	return c.databaseURL(superuser, direct)
}
