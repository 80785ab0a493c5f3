package peer

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/reactor/socket"
)

// A connection starts like this:
//
//	dialer    "freshet-peer FORMAT NAME OLDEST CLUSTER\n", in the clear, with " tls" before the line end if TLS is on,
//	          and " greeting" if the dialer will hang up after the handshake
//	both      the TLS handshake, if TLS is on
//	dialer    a nonce
//	acceptor  a nonce
//	dialer    the number of its secrets, in one byte, and a proof for each
//	acceptor  its proof, for a secret that both have, which tells a greeting whether the acceptor is starting
//
// The dialer proves itself first, so that a stranger who connects gets nothing to guess the
// secret against. A later release may add words to the first line, which this one passes over.

const (
	helloWord     = "freshet-peer"
	maxHelloBytes = 128

	upgradeInSteps = "upgrade by one release at a time"
)

// refusal takes the place of the acceptor's nonce or proof. It has their length, and is no TLS record.
var refusal = []byte("freshet-peer: connection refused")

// ErrRejected says that a node answered, and that it and this one do not accept each other.
var ErrRejected = errors.New("rejected")

// Credentials are what nodes know each other by.
type Credentials struct {
	// Secrets must have one in common with the other node's. None is the same as an empty one.
	Secrets []string
	// TLS, if set, holds this node's certificate and the authorities that signed the others'.
	TLS *tls.Config
}

func (c Credentials) secrets() []string {
	if len(c.Secrets) == 0 {
		return []string{""}
	}
	return c.Secrets
}

// inForce is a mesh's credentials. Connections that are made under them last no longer than valid.
type inForce struct {
	Credentials
	valid  context.Context
	revoke context.CancelFunc
}

// SetCredentials applies to new connections. Those that exist go on, unless a secret has been removed.
// Then all are closed, and whoever still has a good secret connects again. Calls must not overlap.
func (m *Mesh[M]) SetCredentials(c Credentials) {
	next, old := &inForce{Credentials: c}, m.credentials.Load()
	removed := func(secret string) bool { return !slices.Contains(c.secrets(), secret) }
	if old != nil && !slices.ContainsFunc(old.secrets(), removed) {
		next.valid, next.revoke = old.valid, old.revoke
	} else if next.valid, next.revoke = context.WithCancel(m.ctx); old != nil {
		defer old.revoke()
	}
	m.credentials.Store(next)
}

// SetCluster has new connections with the nodes of any other cluster refused. A node that has yet
// to join one has no such limit.
func (m *Mesh[M]) SetCluster(id placement.ClusterID) { m.cluster.Store(uint64(id)) }

func clusterWord(id uint64) string { return "c" + strconv.FormatUint(id, 16) }

// call is what a dialer wants of a connection.
type call struct {
	Credentials
	to   placement.NodeID
	addr string
	// greeting says that it only tries the credentials.
	greeting bool
}

// Greet tries credentials on a node, and hangs up. It returns ErrStarting if the node accepts them, but has yet to join.
func (m *Mesh[M]) Greet(ctx context.Context, c Credentials, node placement.Node) error {
	conn, err := m.dial(ctx, call{Credentials: c, to: node.ID, addr: node.Peer, greeting: true}, func() {})
	if err == nil {
		socket.Abort(conn)
	}
	return err
}

// transcript is what both proofs cover. It ties them to one connection between two named nodes.
type transcript struct {
	from, to               placement.NodeID
	dialNonce, acceptNonce [32]byte
	// session identifies the TLS session, so that a proof cannot be relayed into another.
	session []byte
}

func (t *transcript) proof(secret, role string) []byte {
	mac := hmac.New(sha256.New, []byte(secret))
	mac.Write(fmt.Appendf(nil, "%s %s %q %q %x %x %x", helloWord, role, t.from, t.to, t.dialNonce, t.acceptNonce, t.session))
	return mac.Sum(nil)
}

func (t *transcript) startTLS(conn *tls.Conn) error {
	if err := conn.HandshakeContext(context.Background()); err != nil {
		if errors.As(err, new(*tls.CertificateVerificationError)) || errors.As(err, new(tls.RecordHeaderError)) {
			err = fmt.Errorf("%w: %w", ErrRejected, err)
		}
		return fmt.Errorf("start TLS (do all nodes have it, with certificates from tls.ca?): %w", err)
	}
	state := conn.ConnectionState()
	var err error
	t.session, err = state.ExportKeyingMaterial("EXPERIMENTAL "+helloWord, nil, 32)
	return err
}

// expectProofs reads proofs, and returns the secret and the role behind one of them.
func (t *transcript) expectProofs(conn net.Conn, count int, secrets []string, roles ...string) (secret, role string, err error) {
	proofs := make([]byte, count*sha256.Size)
	if _, err := io.ReadFull(conn, proofs); err != nil {
		return "", "", err
	}
	for proof := range slices.Chunk(proofs, sha256.Size) {
		for _, secret := range secrets {
			for _, role := range roles {
				if hmac.Equal(proof, t.proof(secret, role)) {
					return secret, role, nil
				}
			}
		}
	}
	return "", "", fmt.Errorf("%w: %q and %q have no auth.peer in common, or the address is another node's", ErrRejected, t.from, t.to)
}

func (m *Mesh[M]) dial(ctx context.Context, c call, drained func()) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, silenceLimit)
	defer cancel()
	raw, err := (&net.Dialer{Control: limitUnsent}).DialContext(ctx, "tcp", c.addr)
	if err != nil {
		return nil, err
	}
	keep := context.AfterFunc(ctx, func() { socket.Abort(raw) })
	conn, err := m.greet(socket.NewEager(raw, drained), c)
	if !keep() {
		err = ctx.Err()
	}
	if err != nil {
		socket.Abort(raw)
		return nil, fmt.Errorf("handshake: %w", err)
	}
	return conn, nil
}

func (m *Mesh[M]) greet(conn net.Conn, c call) (net.Conn, error) {
	t := transcript{from: m.options.Self, to: c.to}
	line := fmt.Sprint(helloWord, " ", Format, " ", t.from, " ", OldestFormat, " ", clusterWord(m.cluster.Load()))
	if c.TLS != nil {
		line += " tls"
	}
	if c.greeting {
		line += " " + greetingWord
	}
	if _, err := fmt.Fprintln(conn, line); err != nil {
		return nil, err
	}
	if c.TLS != nil {
		config := c.TLS.Clone()
		if config.ServerName == "" {
			config.ServerName, _, _ = net.SplitHostPort(c.addr)
		}
		secure := tls.Client(conn, config)
		if err := t.startTLS(secure); err != nil {
			return nil, err
		}
		conn = secure
	}
	_, _ = rand.Read(t.dialNonce[:]) // never fails
	if _, err := conn.Write(t.dialNonce[:]); err != nil {
		return nil, err
	}
	if _, err := io.ReadFull(conn, t.acceptNonce[:]); err != nil {
		return nil, err
	}
	if bytes.Equal(t.acceptNonce[:], refusal) {
		return nil, fmt.Errorf("%w: %q and %q differ in tls, in their release or in their cluster", ErrRejected, t.from, t.to)
	}
	proofs := []byte{byte(len(c.secrets()))}
	for _, secret := range c.secrets() {
		proofs = append(proofs, t.proof(secret, "dial")...)
	}
	if _, err := conn.Write(proofs); err != nil {
		return nil, err
	}
	_, role, err := t.expectProofs(conn, 1, c.secrets(), "accept", startingRole)
	if role == startingRole {
		err = ErrStarting
	}
	return conn, err
}

func (m *Mesh[M]) accept(conn net.Conn) (_ net.Conn, from placement.NodeID, err error) {
	defer func() {
		if errors.Is(err, ErrRejected) {
			// The dialer must be able to tell this from a broken network, so it closes first.
			_, _ = conn.Write(refusal)
			_, _ = io.Copy(io.Discard, io.LimitReader(conn, 64<<10))
		}
	}()
	if err := conn.SetDeadline(time.Now().Add(2 * silenceLimit)); err != nil {
		return nil, "", err
	}
	c := m.credentials.Load()
	first, err := readHello(conn, m.cluster.Load(), c.TLS != nil)
	if err != nil {
		return nil, "", err
	}
	t := transcript{from: first.from, to: m.options.Self}
	if c.TLS != nil {
		secure := tls.Server(conn, c.TLS)
		if err := t.startTLS(secure); err != nil {
			return nil, "", err
		}
		conn = secure
	}
	if _, err := io.ReadFull(conn, t.dialNonce[:]); err != nil {
		return nil, "", err
	}
	_, _ = rand.Read(t.acceptNonce[:]) // never fails
	if _, err := conn.Write(t.acceptNonce[:]); err != nil {
		return nil, "", err
	}
	var count [1]byte
	if _, err := io.ReadFull(conn, count[:]); err != nil {
		return nil, "", err
	}
	secret, _, err := t.expectProofs(conn, int(count[0]), c.secrets(), "dial")
	if err != nil {
		return nil, "", err
	}
	if first.says(greetingWord) && m.isStarting() {
		_, err = conn.Write(t.proof(secret, startingRole))
		if err == nil {
			_, _ = conn.Read(count[:]) // The dialer hangs up first, since a reset could overtake the proof.
		}
		return nil, "", ErrStarting
	}
	if err := m.awaitJoining(); err != nil {
		return nil, "", err
	}
	// The node may have learnt its cluster only now.
	if err := first.checkCluster(m.cluster.Load()); err != nil {
		return nil, "", err
	}
	_, err = conn.Write(t.proof(secret, "accept"))
	return conn, first.from, err
}

// hello is a dialer's first line.
type hello struct {
	from placement.NodeID
	// words are those after the name.
	words []string
}

func (h hello) says(word string) bool { return slices.Contains(h.words, word) }

func (h hello) checkCluster(own uint64) error {
	if own == 0 || h.says(clusterWord(own)) || h.says(clusterWord(0)) {
		return nil
	}
	return fmt.Errorf("%w: %q belongs to another cluster, in which a node had this address", ErrRejected, h.from)
}

// readHello reads a byte at a time, because what follows the line may belong to TLS.
func readHello(conn io.Reader, cluster uint64, secure bool) (hello, error) {
	var line []byte
	for next := make([]byte, 1); len(line) < maxHelloBytes && next[0] != '\n'; line = append(line, next[0]) {
		if _, err := io.ReadFull(conn, next); err != nil {
			return hello{}, err
		}
	}
	words := strings.Fields(string(line))
	if line[len(line)-1] != '\n' || len(words) < 3 || words[0] != helloWord {
		return hello{}, fmt.Errorf("%w: not a Freshet node; clients use the listen port", ErrRejected)
	}
	h := hello{from: placement.NodeID(words[2]), words: words[3:]}
	if !sharesFormat(words) {
		return h, fmt.Errorf("%w: %q speaks node protocol %q, which is too far from this node's %d; %s", ErrRejected, h.from, words[1], Format, upgradeInSteps)
	}
	if err := h.checkCluster(cluster); err != nil {
		return h, err
	}
	if h.says("tls") != secure {
		return h, fmt.Errorf("%w: only one of %q and this node has tls", ErrRejected, h.from)
	}
	return h, nil
}

func sharesFormat(hello []string) bool {
	if len(hello) < 4 {
		return false
	}
	newest, newestErr := strconv.Atoi(hello[1])
	oldest, oldestErr := strconv.Atoi(hello[3])
	return errors.Join(newestErr, oldestErr) == nil && max(oldest, OldestFormat) <= min(newest, Format)
}
