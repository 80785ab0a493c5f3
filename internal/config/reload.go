package config

import (
	"bytes"
	"crypto/tls"
	"maps"
	"reflect"
	"slices"
	"sync/atomic"
)

// reloadable lists the file's top-level settings that a running node can take. Any other needs a restart.
var reloadable = []string{"auth", "tls", "etcd", "database", "patroni", "copies", "acks", "interlock", "origin_limit", "routing", "tables", "shards"}

// Reread loads the node's file again. It returns what a running node can make of it, and the
// settings that have changed but keep their values until a restart.
func (n *Node) Reread() (next *Node, ignored []string, err error) {
	read, err := n.flags.Load(n.Path)
	if err != nil {
		return nil, nil, err
	}
	was, is := reflect.ValueOf(*n.file), reflect.ValueOf(*read.file)
	for field := range was.Type().Fields() {
		setting := field.Tag.Get("yaml")
		if !slices.Contains(reloadable, setting) && !reflect.DeepEqual(was.FieldByIndex(field.Index).Interface(), is.FieldByIndex(field.Index).Interface()) {
			ignored = append(ignored, setting)
		}
	}
	next = new(*n)
	next.Written, next.Patroni = read.Written, read.Patroni
	next.Spec, next.password, next.passwords, next.FromEnvironment = read.Spec, read.password, read.passwords, read.FromEnvironment
	if read.Auth.Off() == n.Auth.Off() {
		next.Auth = read.Auth
	} else {
		ignored = append(ignored, "auth")
	}
	if (read.TLS == nil) == (n.TLS == nil) {
		next.TLS = read.TLS
	} else {
		ignored = append(ignored, "tls")
	}
	switch {
	case (read.Etcd == nil) != (n.Etcd == nil):
		ignored, next.Auth.Peer = append(ignored, "etcd"), n.Auth.Peer
	case read.Etcd != nil && read.Etcd.Prefix != n.Etcd.Prefix:
		// The rest of the file may be meant for that other cluster.
		return nil, nil, &Mistake{File: n.Path, Setting: "etcd.prefix", Cause: "names another cluster; restart the node to move it there"}
	default:
		next.Etcd = read.Etcd
	}
	return next, ignored, nil
}

// ChangedSecrets lists the secrets and certificates that differ from an earlier configuration's, but for etcd's.
func (n *Node) ChangedSecrets(earlier *Node) (settings []string) {
	for setting, same := range map[string]bool{
		"auth.read":          slices.Equal(n.Auth.Read, earlier.Auth.Read),
		"auth.fill":          slices.Equal(n.Auth.Fill, earlier.Auth.Fill),
		"auth.admin":         slices.Equal(n.Auth.Admin, earlier.Auth.Admin),
		"auth.peer":          slices.Equal(n.Auth.Peer, earlier.Auth.Peer),
		"auth.metrics":       slices.Equal(n.Auth.Metrics, earlier.Auth.Metrics),
		"patroni":            n.Patroni.equal(earlier.Patroni),
		"tls":                sameTLS(n.TLS, earlier.TLS),
		"database passwords": slices.Equal(n.password, earlier.password) && maps.Equal(n.passwords, earlier.passwords),
	} {
		if !same {
			settings = append(settings, setting)
		}
	}
	slices.Sort(settings)
	return settings
}

// Equal reports whether two settings reach etcd in the same way. Either may be nil.
func (e *Etcd) Equal(other *Etcd) bool {
	if e == nil || other == nil {
		return e == other
	}
	return slices.Equal(e.Endpoints, other.Endpoints) && e.User == other.User && e.Password == other.Password && sameTLS(e.TLS, other.TLS)
}

func sameTLS(a, b *tls.Config) bool {
	if a == nil || b == nil {
		return a == b
	}
	return a.ServerName == b.ServerName && a.RootCAs.Equal(b.RootCAs) && slices.EqualFunc(a.Certificates, b.Certificates, func(a, b tls.Certificate) bool {
		return slices.EqualFunc(a.Certificate, b.Certificate, bytes.Equal)
	})
}

// Live is the configuration in force, which a reload replaces. It is safe for concurrent use.
type Live struct{ atomic.Pointer[Node] }

// NewLive starts with a loaded file.
func NewLive(n *Node) *Live {
	l := new(Live)
	l.Store(n)
	return l
}

// Grants is Auth.Grants for the secrets in force.
func (l *Live) Grants(shown string) Rights { return l.Load().Auth.Grants(shown) }

// Off is Auth.Off, which no reload changes.
func (l *Live) Off() bool { return l.Load().Auth.Off() }

// ServerTLS gives each new connection the certificate in force. It is nil if TLS is off.
func (l *Live) ServerTLS() *tls.Config {
	if l.Load().TLS == nil {
		return nil
	}
	return &tls.Config{MinVersion: tls.VersionTLS12, GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		return &l.Load().TLS.Certificates[0], nil
	}}
}

// KeepingPasswords adds an earlier file's passwords for those of the cluster's members that this
// file does not list. They stay in use unless the cluster takes this file.
func (n *Node) KeepingPasswords(earlier *Node, cluster Spec) *Node {
	listed, next := n.Spec.urls(), new(*n)
	next.passwords = maps.Clone(n.passwords)
	for url := range cluster.urls() {
		if password, ok := earlier.passwords[url]; ok && !listed[url] {
			next.passwords[url] = password
		}
	}
	return next
}

func (s Spec) urls() map[string]bool {
	urls := map[string]bool{}
	for _, shard := range s.Shards {
		for _, m := range shard.Members {
			urls[m.URL], urls[m.FillURL] = true, true
		}
	}
	return urls
}
