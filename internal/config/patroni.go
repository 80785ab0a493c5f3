package config

import (
	"crypto/tls"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/freshet/freshet/internal/postgres/libpq"
)

// Patroni says where a shard's members are learned, and how they are reached. A file lists no members for
// such a shard. The cluster's Spec does, and the file takes those over: see Spec.Following.
type Patroni struct {
	// APIs are URLs of Patroni's REST API.
	APIs []string `json:"apis"`
	// Scope, if set, is the name that the Patroni cluster must have.
	Scope string `json:"scope,omitempty"`
	// Hosts has the names, patterns and networks at which members may be, besides the hosts of APIs.
	Hosts []string `json:"hosts,omitempty"`
	// URL is every member's, but for the host and port.
	URL string `json:"url"`
	// FillPort, if set, is that of a pooler on each member's host. See Member.FillURL.
	FillPort int `json:"fill_port,omitempty"`
}

// PatroniLogin is what a node shows to Patroni's REST API.
type PatroniLogin struct {
	User     string
	Password Secret
	TLS      *tls.Config
}

func (l PatroniLogin) equal(other PatroniLogin) bool {
	return l.User == other.User && l.Password == other.Password && sameTLS(l.TLS, other.TLS)
}

const (
	maxPort       = 65535
	maxHostLength = 253
)

// domainName leaves out all that libpq would take for a list of hosts, or a socket's path.
var domainName = regexp.MustCompile(`^[\w-]+(\.[\w-]+)*\.?$`)

func isHost(text string) bool {
	return net.ParseIP(text) != nil || len(text) <= maxHostLength && domainName.MatchString(text)
}

// Allows reports whether credentials may go to a host. It looks up no name, since the answer could change.
func (p *Patroni) Allows(host string) bool {
	host = strings.ToLower(host)
	isAPI := func(api string) bool {
		u, err := url.Parse(api)
		return err == nil && strings.EqualFold(u.Hostname(), host)
	}
	matches := func(pattern string) bool {
		if network, err := netip.ParsePrefix(pattern); err == nil {
			addr, err := netip.ParseAddr(host)
			return err == nil && network.Contains(addr)
		}
		domain, wild := strings.CutPrefix(strings.ToLower(pattern), "*")
		return host == domain || wild && strings.HasSuffix(host, domain)
	}
	return isHost(host) && (slices.ContainsFunc(p.APIs, isAPI) || slices.ContainsFunc(p.Hosts, matches))
}

// Member describes a server that Patroni has named, unless the file does not allow it.
func (p *Patroni) Member(name, host string, port int) (Member, error) {
	switch {
	case !memberName.MatchString(name) || utf8.RuneCountInString(name) > 63:
		return Member{}, fmt.Errorf("a member is called %.70q; give it a name of 1 to 63 characters without a slash", name)
	case !isHost(host) || port < 1 || port > maxPort:
		return Member{}, fmt.Errorf("member %s has no usable address; set its postgresql.connect_address", name)
	case !p.Allows(host):
		return Member{}, fmt.Errorf("member %s is on host %s, which the file does not allow; add that to patroni.hosts", name, host)
	}
	return p.memberAt(name, host, strconv.Itoa(port)), nil
}

func (p *Patroni) memberAt(name, host, port string) Member {
	at := func(port string) string {
		u, err := url.Parse(p.URL)
		if err != nil {
			return p.URL // it was checked when its file was loaded
		}
		u.Host = net.JoinHostPort(strings.ToLower(host), port)
		return u.String()
	}
	m := Member{Name: name, URL: at(port), FillURL: at(port)}
	if p.FillPort != 0 {
		m.FillURL = at(strconv.Itoa(p.FillPort))
	}
	return m
}

// HostPort returns the two parts of Server.
func (m Member) HostPort() (host, port string) {
	server := m.Server()
	colon := strings.LastIndex(server, ":")
	return server[:max(0, colon)], server[colon+1:]
}

// Stated returns the description as a file has it, without the members that were learned from Patroni.
func (s Spec) Stated() Spec {
	s.Shards = slices.Clone(s.Shards)
	for i := range s.Shards {
		if s.Shards[i].Patroni != nil {
			s.Shards[i].Members = nil
		}
	}
	return s
}

// Following returns a file's description with the cluster's members, for each shard that the file leaves to Patroni and
// the cluster has too. So no file is out of date for lack of a member, and none undoes a discovery.
func (s Spec) Following(cluster Spec) Spec {
	s.Shards = slices.Clone(s.Shards)
	for i := range min(len(s.Shards), len(cluster.Shards)) {
		own, theirs := &s.Shards[i], cluster.Shards[i]
		if own.Patroni == nil || !own.sharesPatroni(theirs) && !own.SharesServer(theirs.Members) {
			continue
		}
		own.Members = nil
		for _, m := range theirs.Members {
			host, port := m.HostPort()
			member := own.Patroni.memberAt(m.Name, host, port)
			member.Zone = m.Zone
			own.Members = append(own.Members, member)
		}
	}
	return s
}

// sharesPatroni reports whether the other's members were found at this shard's Patroni. One address can come to lead to another scope.
func (s Shard) sharesPatroni(other Shard) bool {
	if other.Patroni == nil || s.Patroni.Scope != "" && s.Patroni.Scope != other.Patroni.Scope {
		return false
	}
	return slices.ContainsFunc(s.Patroni.APIs, func(api string) bool { return slices.Contains(other.Patroni.APIs, api) })
}

// SharesServer reports whether one of some members is at the address of one of the shard's.
func (s Shard) SharesServer(others []Member) bool {
	return slices.ContainsFunc(s.Members, func(m Member) bool { return slices.ContainsFunc(others, m.SameServer) })
}

// SameServer reports whether two members have one host and port.
func (m Member) SameServer(other Member) bool { return m.Server() == other.Server() }

// patroni checks a shard whose members are left to Patroni.
func (l shardList) patroni(setting string, f shardFile, interlock Interlock) *Patroni {
	p := &Patroni{Scope: f.Scope, Hosts: l.common.Hosts, URL: l.memberTemplate(setting+".url", f.URL), FillPort: f.FillPort}
	switch {
	case len(f.Members) > 0:
		l.fail(setting, "has both patroni and members; remove one")
	case len(f.Patroni) == 0 || len(f.Patroni) > MaxMembers:
		l.fail(setting+".patroni", fmt.Sprintf("must list 1 to %d addresses, such as http://pg1:8008", MaxMembers))
	case !interlock.On():
		l.fail(setting+".patroni", "needs the interlock, without which a replica could take writes before it is found; turn that on, or list the members")
	case f.FillPort < 0 || f.FillPort > maxPort:
		l.fail(setting+".fill_port", "must be a port, such as 6432")
	}
	for i, address := range f.Patroni {
		p.APIs = append(p.APIs, l.patroniAPI(indexed(setting+".patroni", i), address))
	}
	return p
}

func (l shardList) patroniAPI(setting, address string) string {
	if !strings.Contains(address, "://") {
		scheme := "http://"
		if l.common.TLS != nil {
			scheme = "https://"
		}
		address = scheme + address
	}
	address = strings.TrimRight(address, "/")
	u, err := url.Parse(address)
	first, twice := l.databases[database{server: address}]
	switch {
	case err != nil, u.Scheme != "http" && u.Scheme != "https", !isHost(u.Hostname()), strings.ContainsAny(address, "?#"):
		l.fail(setting, "must be a URL such as http://pg1:8008")
	case strings.Contains(address, "@"):
		l.fail(setting, "must not hold credentials; use patroni.user and patroni.password")
	case u.Scheme == "http" && l.common.Password != nil && !IsLoopback(u.Hostname()):
		l.fail(setting, "would get patroni.password in the clear; use https://, or remove the password, which Patroni itself asks of no reader")
	case twice:
		l.fail(setting, "is the same as "+first)
	}
	l.databases[database{server: address}] = setting
	return address
}

func (l shardList) memberTemplate(setting, text string) string {
	if text == "" {
		l.fail(setting, "is missing; with patroni it gives the user, database and options, as in postgres://freshet@/app")
		return ""
	}
	stripped, password, _, err := splitURL(text)
	if err != nil {
		l.fail(setting, err.Error())
		return ""
	}
	_, parameters, _ := strings.Cut(stripped, "?")
	query, _ := libpq.ParseQuery(parameters) // splitURL has checked it
	if password != "" {
		l.fail(setting, "must not hold a password if the shard has patroni; use database.password, or a passfile")
	} else if slices.ContainsFunc([]string{"host", "hostaddr", "port"}, query.Holds) {
		l.fail(setting, "must not have the parameters host, hostaddr or port, since Patroni gives each member's")
	}
	return stripped
}

func (d *document) patroniHosts(patterns []string) {
	for i, pattern := range patterns {
		_, err := netip.ParsePrefix(pattern)
		domain, wild := strings.CutPrefix(pattern, "*.")
		endsAddresses := wild && strings.Trim(domain, "0123456789.") == ""
		if err != nil && !isHost(domain) || endsAddresses {
			d.fail(indexed("patroni.hosts", i), `must be a host, a domain such as "*.db.example.com", or a network such as 10.1.0.0/16`)
		}
	}
}

func (d *document) patroniLogin(f patroniFile) PatroniLogin {
	if (f.User == "") != (f.Password == nil) {
		d.fail("patroni", "needs both user and password, or neither")
	}
	return PatroniLogin{User: f.User, Password: d.secret("patroni.password", f.Password), TLS: d.tls("patroni.tls", f.TLS, false)}
}
