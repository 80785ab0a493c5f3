// Package patroni learns a shard's members from Patroni's REST API.
//
// Patroni only says where to look. A server is added once it has shown itself to be a copy of the shard, and removed once it is
// silent and the interlock would hold its writes. Which member is the primary is for the keepers and the record to decide.
package patroni

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/placement"
)

const (
	answerTimeout  = 2 * time.Second
	maxAnswerBytes = 256 << 10
	// maxListed is far more than a shard may have, and bounds the connections that one answer can cause.
	maxListed   = 32
	defaultPort = 5432
)

// listing is one Patroni's answer.
type listing struct {
	// members has those that the file allows, and refused says why it lacks any other.
	members []config.Member
	refused error
	// leader is the name of the member that has the leader key, if any has.
	leader string
	// building names those whose data is still being copied.
	building []string
}

// clusterReply is the part of GET /cluster that is the same from Patroni 3.0 on.
type clusterReply struct {
	Members []struct {
		Name, Role, State, Host string
		Port                    int
		Tags                    tags
	}
}

// tags are the operator's, so a value may be of any type.
type tags struct{ Zone json.RawMessage }

func (t tags) zone() placement.Zone {
	zone := placement.Zone(strings.Trim(string(t.Zone), `"`))
	if !config.IsZone(zone) {
		return ""
	}
	return zone
}

func list(ctx context.Context, p *config.Patroni, login config.PatroniLogin, api string) (listing, error) {
	reply, err := get(ctx, login, api+"/cluster")
	if err != nil {
		return listing{}, fmt.Errorf("ask Patroni at %s: %.300s", api, err.Error()) // it may quote the answer
	}
	var l listing
	for _, listed := range reply.Members {
		if listed.Host == "" {
			continue // it has yet to publish an address
		}
		m, err := p.Member(listed.Name, listed.Host, cmp.Or(listed.Port, defaultPort))
		if err == nil && slices.ContainsFunc(l.members, clashesWith(m)) {
			err = fmt.Errorf("member %s has the name or address of another; give each its own", m.Name)
		}
		if err != nil {
			l.refused = cmp.Or(l.refused, err)
			continue
		}
		m.Zone = listed.Tags.zone()
		l.members = append(l.members, m)
		if listed.State == "creating replica" {
			l.building = append(l.building, m.Name)
		}
		if listed.Role == "leader" {
			l.leader = m.Name
		}
	}
	return l, nil
}

// listAll asks every address in the file.
func listAll(ctx context.Context, node *config.Node, p *config.Patroni) ([]listing, []error) {
	listings, failures := make([]listing, len(p.APIs)), make([]error, len(p.APIs))
	var asking sync.WaitGroup
	for i, api := range p.APIs {
		asking.Go(func() { listings[i], failures[i] = list(ctx, p, node.Patroni, api) })
	}
	asking.Wait()
	return listings, failures
}

func clashesWith(m config.Member) func(config.Member) bool {
	return func(other config.Member) bool { return m.SameServer(other) || m.Named(other.Name) }
}

func sameAs(m config.Member) func(config.Member) bool {
	return func(other config.Member) bool { return m.SameServer(other) && m.Name == other.Name }
}

// rezoned returns the members with the zones that the listing gives them, or nil if they have those.
func (l listing) rezoned(members []config.Member) []config.Member {
	next := slices.Clone(members)
	for _, listed := range l.members {
		if i := slices.IndexFunc(next, sameAs(listed)); i >= 0 {
			next[i].Zone = listed.Zone
		}
	}
	if slices.Equal(next, members) {
		return nil
	}
	return next
}

func get(ctx context.Context, login config.PatroniLogin, address string) (reply clusterReply, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return reply, err
	}
	if login.User != "" {
		request.SetBasicAuth(login.User, login.Password.Reveal())
	}
	// A redirect or the environment's proxy would take the credentials to a host that the file does not name.
	client := http.Client{
		Transport:     &http.Transport{TLSClientConfig: login.TLS, DisableKeepAlives: true, MaxResponseHeaderBytes: maxAnswerBytes},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		Timeout:       answerTimeout,
	}
	response, err := client.Do(request)
	if err != nil {
		return reply, cmp.Or(errors.Unwrap(err), err) // without the URL
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return reply, fmt.Errorf("it answers with status %d", response.StatusCode)
	}
	text, err := io.ReadAll(io.LimitReader(response.Body, maxAnswerBytes+1))
	switch {
	case err != nil:
		return reply, err
	case len(text) > maxAnswerBytes:
		return reply, fmt.Errorf("its answer is over the limit of %d KiB", maxAnswerBytes>>10)
	case json.Unmarshal(text, &reply) != nil, len(reply.Members) == 0:
		return reply, errors.New("its answer lists no members")
	case len(reply.Members) > maxListed:
		return reply, fmt.Errorf("it lists %d members, and a shard may have %d", len(reply.Members), config.MaxMembers)
	}
	return reply, nil
}

// addresses returns the file's, from a different one each turn. Then come the members' hosts, which may have outlived all of those.
func addresses(shard config.Shard, login config.PatroniLogin, turn int) []string {
	stated := shard.Patroni.APIs
	turn %= len(stated)
	all := slices.Concat(stated[turn:], stated[:turn])
	u, err := url.Parse(stated[0])
	if err != nil || u.Port() == "" {
		return all
	}
	for _, m := range shard.Members {
		host, _ := m.HostPort()
		u.Host = net.JoinHostPort(host, u.Port())
		exposesPassword := login.User != "" && u.Scheme == "http" && !config.IsLoopback(host)
		if shard.Patroni.Allows(host) && !exposesPassword && !slices.Contains(all, u.String()) {
			all = append(all, u.String())
		}
	}
	return all
}
