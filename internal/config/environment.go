package config

import (
	"cmp"
	"net"
	"os"
	"regexp"
	"strings"
)

// Flags replace the settings that differ from node to node, so that all can share one file.
type Flags struct {
	Name, Zone, Listen, Advertise, HTTP, HTTPAdvertise, Peer, PeerAdvertise, Local, DataDir string
}

// LoadShared is Load for a command that is not a node. Where the file leaves a node's name, zone and addresses
// to its environment or flags, which the command need not have, those get stand-ins.
func LoadShared(path string) (*Node, error) {
	if node, err := Load(path); err == nil {
		return node, nil
	}
	return Flags{Name: "anyone", Zone: "anywhere", Listen: DefaultListen, Advertise: DefaultListen, HTTP: DefaultHTTP, HTTPAdvertise: DefaultHTTP,
		Peer: DefaultPeer, PeerAdvertise: DefaultPeer, Local: "anyone.sock", DataDir: "anywhere"}.Load(path)
}

func (flags Flags) replace(f *file) {
	for setting, flag := range map[*nodeText]string{
		&f.Name: flags.Name, &f.Zone: flags.Zone, &f.Listen: flags.Listen, &f.Advertise: flags.Advertise, &f.HTTP: flags.HTTP,
		&f.HTTPAdvertise: flags.HTTPAdvertise, &f.Peer: flags.Peer, &f.PeerAdvertise: flags.PeerAdvertise, &f.Local: flags.Local,
		&f.DataDir: flags.DataDir,
	} {
		if flag != "" {
			*setting = nodeText{Value: flag}
		}
	}
}

func (t nodeText) text() string {
	if t.Env != "" {
		return "${" + t.Env + "}"
	}
	return t.Value
}

var variable = regexp.MustCompile(`\$\{\w+\}`)

// expand replaces each ${NAME} with that environment variable.
func (d *document) expand(setting, text string) string {
	return variable.ReplaceAllStringFunc(text, func(reference string) string {
		name := strings.Trim(reference, "${}")
		value := os.Getenv(name)
		if value == "" {
			d.fail(setting, "the environment variable "+name+" is not set")
		}
		return cmp.Or(value, "unset") // so that this stays the setting's only mistake
	})
}

// hostPort expands an address. A variable that holds only a host gets the port of another address.
func (d *document) hostPort(setting string, stated nodeText, fallback, other string) string {
	text := stated.text()
	if !variable.MatchString(text) {
		return cmp.Or(text, fallback)
	}
	// The two are expanded apart, since a host of IPv6 needs brackets.
	if host, port, err := net.SplitHostPort(text); err == nil {
		return net.JoinHostPort(d.expand(setting, host), d.expand(setting, port))
	}
	text = d.expand(setting, text)
	if _, _, err := net.SplitHostPort(text); err == nil {
		return text
	}
	_, port, _ := net.SplitHostPort(other)
	return net.JoinHostPort(text, port)
}
