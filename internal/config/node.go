package config

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"math"
	"net"
	"net/url"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/freshet/freshet/internal/model/placement"
)

// nodeName is short enough that "freshet:NAME:stream" fits in PostgreSQL's application_name.
var nodeName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,47}$`)

// hostName allows names, addresses of both kinds, and none.
var hostName = regexp.MustCompile(`^[\w.:%-]*$`)

func (d *document) node(f *file) *Node {
	n := &Node{
		Path:     d.path,
		Name:     cmp.Or(d.expand("name", f.Name.text()), defaultName(f)),
		Zone:     placement.Zone(d.expand("zone", f.Zone.text())),
		Listen:   d.hostPort("listen", f.Listen, DefaultListen, DefaultListen),
		HTTP:     d.hostPort("http", f.HTTP, DefaultHTTP, DefaultHTTP),
		Peer:     d.hostPort("peer", f.Peer, DefaultPeer, DefaultPeer),
		Local:    d.socketPath("local", f.Local),
		DataDir:  d.optionalPath("data_dir", f.DataDir),
		file:     f,
		Memory:   d.memory("memory", f.Memory, DefaultMemory),
		Etcd:     d.etcd("etcd", f.Etcd),
		Auth:     d.auth(f.Auth, f.Etcd != nil),
		TLS:      d.tls("tls", f.TLS, true),
		Patroni:  d.patroniLogin(f.Patroni),
		password: d.secrets("database.password", f.Database.Password),
	}
	if n.WatchMemory = d.memory("watch_memory", f.WatchMemory, 0); n.Memory > 0 && n.WatchMemory > n.Memory/2 {
		d.fail("watch_memory", "is a part of memory, and may be at most half of it")
	}
	n.Spec, n.passwords = d.spec(f)
	n.FromEnvironment = slices.Compact(d.environment)
	if !nodeName.MatchString(n.Name) {
		d.fail("name", "must be 1 to 48 letters, digits, dots, dashes or underscores")
	}
	d.zone("zone", n.Zone)

	authenticated := f.Auth != authFile{}
	usedBy := map[string]string{}
	for _, l := range []struct {
		setting, addr            string
		advertiseSetting, stated string
		into                     *string
	}{
		{"listen", n.Listen, "advertise", d.hostPort("advertise", f.Advertise, "", n.Listen), &n.Advertise},
		{"http", n.HTTP, "http_advertise", d.hostPort("http_advertise", f.HTTPAdvertise, "", n.HTTP), &n.HTTPAdvertise},
		{"peer", n.Peer, "peer_advertise", d.hostPort("peer_advertise", f.PeerAdvertise, "", n.Peer), &n.PeerAdvertise},
	} {
		host, port, ok := d.address(l.setting, l.addr)
		if !ok {
			continue
		}
		if !authenticated && !IsLoopback(host) {
			d.fail(l.setting, "is not a loopback address, so the node needs auth: {read, admin, peer}")
		}
		if other, taken := usedBy[l.addr]; taken && port != "0" {
			d.fail(l.setting, "is the same address as "+other+"; give each its own port")
		}
		usedBy[l.addr] = l.setting

		switch {
		case l.stated != "":
			*l.into = l.stated
			if host, _, ok := d.address(l.advertiseSetting, l.stated); ok && isWildcard(host) {
				d.fail(l.advertiseSetting, "must name a host that others can dial")
			}
		case !isWildcard(host):
			*l.into = l.addr
		case l.setting == "listen":
			d.fail(l.setting, "names no host that clients can dial; set advertise to this machine's HOST:PORT")
		default:
			host, _, _ = net.SplitHostPort(n.Advertise)
			*l.into = net.JoinHostPort(host, port)
		}
	}
	if n.Etcd != nil && n.Advertise != "" && isLoopbackAddr(n.PeerAdvertise) && !isLoopbackAddr(n.Advertise) {
		d.fail("peer", "is on loopback, where nodes on other machines cannot reach it; set it like listen, with port 7600")
	}
	return n
}

func defaultName(f *file) string {
	if f.Etcd == nil {
		return "node0"
	}
	host, _ := os.Hostname() // without one, the check of the name asks for it
	label, _, _ := strings.Cut(host, ".")
	return label
}

func (d *document) address(setting, addr string) (host, port string, ok bool) {
	host, port, err := net.SplitHostPort(addr)
	if err == nil {
		_, err = strconv.ParseUint(port, 10, 16)
	}
	if ok = err == nil && hostName.MatchString(host); !ok {
		d.fail(setting, "must be HOST:PORT, such as "+DefaultListen)
	}
	return host, port, ok
}

// IsLoopback reports whether a host can only be this machine. Names other than localhost are
// not looked up, since the answer could change.
func IsLoopback(host string) bool {
	return strings.EqualFold(host, "localhost") || net.ParseIP(host).IsLoopback()
}

func isLoopbackAddr(addr string) bool {
	host, _, _ := net.SplitHostPort(addr)
	return IsLoopback(host)
}

func isWildcard(host string) bool { return host == "" || net.ParseIP(host).IsUnspecified() }

// maxSocketPath is what fits in the address of a Unix socket.
const maxSocketPath = 107

func (d *document) socketPath(setting string, stated nodeText) string {
	path := d.optionalPath(setting, stated)
	if len(path) > maxSocketPath {
		d.fail(setting, fmt.Sprintf("is a path of %d bytes, and a socket's may have at most %d", len(path), maxSocketPath))
	}
	return path
}

var switchWord = regexp.MustCompile(`(?i)^(on|off|true|false|yes|no|0|1|none|null|enabled|disabled)$`)

// optionalPath is for something that the node creates. Any text would do as its name, so a slip would not show.
func (d *document) optionalPath(setting string, stated nodeText) string {
	path := d.expand(setting, stated.text())
	switch {
	case path == "":
		return ""
	case switchWord.MatchString(path):
		d.fail(setting, "is a path, not a switch; leave it out to have none, or write ./"+path+" for that name")
	case strings.HasPrefix(path, "~"):
		d.fail(setting, "begins with ~, which only a shell expands; write the whole path, or ${HOME}")
	case strings.Contains(variable.ReplaceAllString(stated.text(), ""), "$"):
		d.fail(setting, "has a $ that nothing expands; write a variable as ${NAME}")
	}
	return d.resolve(path)
}

func (d *document) memory(setting, text string, unset int64) int64 {
	if text == "" {
		return unset
	}
	// The library drops commas, and would read 1,5GB as 15 GB.
	size, err := humanize.ParseBytes(text)
	if err != nil || size < MinMemory || size > math.MaxInt64 || strings.Contains(text, ",") {
		d.fail(setting, "must be a size of at least 1MB, such as 512MB or 1.5GiB")
		return 0
	}
	return int64(size)
}

func (d *document) etcd(name string, f *etcdFile) *Etcd {
	if f == nil {
		return nil
	}
	e := &Etcd{
		Endpoints: f.Endpoints,
		Prefix:    strings.TrimRight(cmp.Or(f.Prefix, DefaultEtcdPrefix), "/"),
		User:      f.User,
		Password:  d.secret(name+".password", f.Password),
		TLS:       d.tls(name+".tls", f.TLS, false),
	}
	if len(f.Endpoints) == 0 {
		d.fail(name+".endpoints", "is missing; list etcd's client URLs, or remove etcd to run a single node")
	}
	if (f.User == "") != (f.Password == nil) {
		d.fail(name, "needs both user and password, or neither")
	}
	secure := f.TLS != nil || len(f.Endpoints) > 0 && strings.HasPrefix(f.Endpoints[0], "https:")
	if secure && e.TLS == nil {
		e.TLS = &tls.Config{MinVersion: tls.VersionTLS12}
	}
	for i, endpoint := range f.Endpoints {
		setting := indexed(name+".endpoints", i)
		switch u, err := url.Parse(endpoint); {
		case err != nil || u.Scheme != "http" && u.Scheme != "https" || u.Port() == "":
			d.fail(setting, "must be a URL such as https://etcd1:2379")
		case u.User != nil:
			d.fail(setting, "must not hold credentials; use etcd.user and etcd.password")
		case secure != (u.Scheme == "https"):
			d.fail(setting, "with TLS, every endpoint must start with https://")
		}
	}
	return e
}

// IsZone reports whether a node could have a zone of this name.
func IsZone(zone placement.Zone) bool { return nodeName.MatchString(string(zone)) }

func (d *document) zone(setting string, zone placement.Zone) {
	if zone != "" && !IsZone(zone) {
		d.fail(setting, "must be 1 to 48 letters, digits, dots, dashes or underscores")
	}
}
