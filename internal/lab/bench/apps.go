package bench

import (
	"context"
	"iter"
	"math/rand/v2"
	"sync/atomic"

	"github.com/jackc/pgx/v5"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/lab/bench/report"
	"github.com/freshet/freshet/internal/lab/bench/traffic"
	"github.com/freshet/freshet/internal/lab/sandbox"
	"github.com/freshet/freshet/internal/lab/workload"
	"github.com/freshet/freshet/internal/model/token"
)

// Setting is what the applications of one process are told.
type Setting struct {
	Driving Driving
	// FirstApp is the number of the first of them.
	FirstApp int
	Sandbox  sandbox.Info
	// Peers lists the servers of the Peer, if one runs. Dir is the run's directory.
	Peers []string
	Dir   string
}

// Connector makes the clients of one process, for its generator.
type Connector func(context.Context, Setting, *traffic.Generator) (_ traffic.Target, stop func(), err error)

// ConnectNull is the Connector that answers reads without any cache.
func ConnectNull(_ context.Context, _ Setting, g *traffic.Generator) (traffic.Target, func(), error) {
	return g.Null(), func() {}, nil
}

// ConnectFreshet is the Connector of the Go client.
func ConnectFreshet(ctx context.Context, s Setting, g *traffic.Generator) (traffic.Target, func(), error) {
	var options freshet.Options
	var sockets []string
	nodes := s.Sandbox.Nodes
	for i, n := range nodes {
		sockets = append(sockets, nodes[(s.FirstApp+i)%len(nodes)].Local)
		options.Addrs = append(options.Addrs, n.Addr)
	}
	if s.Driving.Breakdown {
		options.Observe = g.Observe
	}
	c, err := connect(ctx, s.Driving, g.Workload, options, s.FirstApp, sockets)
	return c, c.Close, err
}

// apps is a traffic.Target of several Go clients. Each call goes to any of them, as behind a balancer.
type apps []*app

// app is one application, through all the clients that it has had.
type app struct {
	options freshet.Options
	client  atomic.Pointer[freshet.Client]
	// formerShare is what its earlier clients were asked for.
	formerShare atomic.Pointer[report.LocalShare]
	// restarts says that the workload has an apps_restart, which no session could outlast inside a client.
	restarts bool
}

// connect gives the applications the local sockets in turn, if there are any. Their numbers, from first on, decide their zones.
func connect(ctx context.Context, d Driving, w *workload.Workload, o freshet.Options, first int, sockets []string) (all apps, err error) {
	o.Timeout, o.Linger = w.Timeout(), d.Linger
	o.HedgeAfter = workload.Seconds(w.HedgeAfterMS / 1000).Duration()
	for i := range max(1, d.Apps) {
		if len(sockets) > 0 {
			o.Local = sockets[i%len(sockets)]
		}
		o.Zone = workload.Zone((first + i) % max(1, d.Zones)).String()
		c, err := freshet.Connect(ctx, o)
		if err != nil {
			all.Close()
			return nil, err
		}
		a := &app{options: o, restarts: w.RestartsApps()}
		a.client.Store(c)
		a.formerShare.Store(new(report.LocalShare))
		all = append(all, a)
	}
	return all, nil
}

func (a apps) Close() {
	for _, one := range a {
		one.client.Load().Close()
	}
}

// localShare counts the keys that a target has been asked for so far.
func localShare(target traffic.Target) (share report.LocalShare) {
	all, _ := target.(apps)
	for _, a := range all {
		stats := a.client.Load().Stats()
		share = share.Add(report.LocalShare{Local: int64(stats.Local), All: int64(stats.Reads)})
		share = share.Add(*a.formerShare.Load())
	}
	return share
}

// Client implements traffic.Clients.
func (a apps) Client() *freshet.Client { return a[rand.IntN(len(a))].client.Load() }

// Reread implements traffic.Clients.
func (a apps) Reread() (sum uint64) {
	for _, one := range a {
		sum += one.client.Load().Stats().Reread
	}
	return sum
}

func (a apps) Get(ctx context.Context, key string) (freshet.Row, error) {
	return a.Client().Get(ctx, key)
}

func (a apps) GetStrict(ctx context.Context, key string) (freshet.Row, error) {
	return a.Client().GetStrict(ctx, key)
}

func (a apps) GetMany(ctx context.Context, keys []string) []freshet.Result {
	return a.Client().GetMany(ctx, keys)
}

func (a apps) GetAsync(ctx context.Context, key string, done freshet.Callback) {
	a.Client().GetAsync(ctx, key, done)
}

func (a apps) GetManyAsync(ctx context.Context, keys []string, each freshet.ManyCallback) {
	a.Client().GetManyAsync(ctx, keys, each)
}

// Watch implements traffic.Watcher.
func (a apps) Watch(ctx context.Context, key string) iter.Seq2[freshet.Row, error] {
	return a.Client().NewSession().Watch(ctx, key)
}

func (a apps) NewSession() traffic.Session {
	if len(a) == 1 && !a[0].restarts {
		return a.Client().NewSession()
	}
	return &traveller{apps: a}
}

// Save implements traffic.Portable.
func (a apps) Save(session traffic.Session) string {
	return session.(interface{ Token() string }).Token()
}

// Resume implements traffic.Portable.
func (a apps) Resume(saved string) (traffic.Reader, error) { return a.Client().ResumeSession(saved) }

// traveller is a session whose calls go to any application. It holds only the tokens that they
// return, as the caller of a service does.
type traveller struct {
	apps   apps
	tokens token.Session
}

func (t *traveller) Token() string { return t.tokens.Text() }

// visit is the session as one application has resumed it.
type visit struct {
	*freshet.Session
	from *traveller
	sent token.Sent
}

func (t *traveller) visit() visit {
	sent := t.tokens.Begin()
	session, err := t.apps.Client().ResumeSession(sent.Text)
	if err != nil {
		panic("a session's own token is refused: " + err.Error())
	}
	return visit{session, t, sent}
}

// reply gives the token back. It must come before the caller learns the outcome.
func (v visit) reply() { v.from.tokens.Advance(v.sent, []byte(v.Token())) }

// Stay implements traffic.Traveller.
func (t *traveller) Stay() (traffic.Reader, func()) {
	v := t.visit()
	return v, v.reply
}

func (t *traveller) Get(ctx context.Context, key string) (freshet.Row, error) {
	v := t.visit()
	defer v.reply()
	return v.Get(ctx, key)
}

func (t *traveller) GetStrict(ctx context.Context, key string) (freshet.Row, error) {
	v := t.visit()
	defer v.reply()
	return v.GetStrict(ctx, key)
}

func (t *traveller) GetMany(ctx context.Context, keys []string) []freshet.Result {
	v := t.visit()
	defer v.reply()
	return v.GetMany(ctx, keys)
}

func (t *traveller) GetAsync(ctx context.Context, key string, done freshet.Callback) {
	v := t.visit()
	v.GetAsync(ctx, key, func(row freshet.Row, err error) {
		v.reply()
		done(row, err)
	})
}

func (t *traveller) GetManyAsync(ctx context.Context, keys []string, each freshet.ManyCallback) {
	v := t.visit()
	v.GetManyAsync(ctx, keys, func(i int, row freshet.Row, err error) {
		v.reply()
		each(i, row, err)
	})
}

func (t *traveller) Commit(ctx context.Context, tx pgx.Tx, keys ...string) error {
	v := t.visit()
	defer v.reply()
	return v.Commit(ctx, tx, keys...)
}
