// Package patroni reads a shard's leader key from the etcd that Patroni uses.
//
// Patroni writes a member's name to that key before it promotes the member. So readings that miss
// no write name everyone who may have been promoted. A reading that may have missed one says so.
// Nothing is ever written.
package patroni

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/freshet/freshet/internal/model/origin"
)

// lookBack is how many of etcd's revisions a reader goes back when it starts. etcd reads them all,
// whatever their keys. With Patroni's defaults, 64 shards make as many in about ten minutes.
const lookBack = 20_000

// Reader reads one shard's keys. Its methods must be called one at a time.
type Reader struct {
	leaderKey, settingsKey, historyKey string
	// Every write up to etcd's revision through has been reported, and the last were those of seen.
	through int64
	seen    origin.LeaderRevision
	paused  bool
}

// NewReader takes the path of Patroni's keys, such as /service/shard0.
func NewReader(path string) *Reader {
	return &Reader{leaderKey: path + "/leader", settingsKey: path + "/config", historyKey: path + "/history"}
}

// Read returns the leadership as it was at some instant during the call.
func (r *Reader) Read(ctx context.Context, etcd *clientv3.Client) (origin.Leadership, error) {
	reply, err := etcd.Txn(ctx).Then(clientv3.OpGet(r.leaderKey), clientv3.OpGet(r.settingsKey)).Commit()
	if err != nil {
		return origin.Leadership{}, fmt.Errorf("read %s: %w", r.leaderKey, err)
	}
	leader, settings := reply.Responses[0].GetResponseRange().Kvs, reply.Responses[1].GetResponseRange().Kvs
	if len(settings) == 0 {
		return origin.Leadership{}, fmt.Errorf("etcd has no key %s; check the shard's patroni against Patroni's namespace and scope", r.settingsKey)
	}
	if len(leader) == 0 {
		return origin.Leadership{}, nil // the next leader's write marks the end of what there is to catch up on
	}

	now := origin.Leadership{
		Revision: origin.LeaderRevision{Etcd: reply.Header.ClusterId, Leader: leader[0].ModRevision, Settings: settings[0].ModRevision},
		Leader:   string(leader[0].Value), Doubtful: r.paused || paused(settings[0].Value),
	}
	last := max(now.Revision.Leader, now.Revision.Settings)
	past := writes{from: r.through + 1}
	if !r.continues(now.Revision, reply.Header.Revision) {
		past = writes{from: max(1, reply.Header.Revision-lookBack), gap: true}
	}
	for past.from <= last {
		if err := r.catchUp(ctx, etcd, &past, last); err != nil {
			return origin.Leadership{}, fmt.Errorf("read the history of %s: %w", r.leaderKey, err)
		}
	}
	now.Takers, now.Doubtful = past.takers, now.Doubtful || past.gap || past.paused
	if past.gap {
		// Every member must now answer again, which shows the promotions that are over.
		now.Takers = past.unfinished
	}
	r.through, r.seen, r.paused = reply.Header.Revision, now.Revision, paused(settings[0].Value)
	return now, nil
}

// Paused reports whether Patroni was paused at the last reading that found a leader.
func (r *Reader) Paused() bool { return r.paused }

// continues reports whether etcd has only gone forward since the last reading.
func (r *Reader) continues(now origin.LeaderRevision, revision int64) bool {
	return r.through != 0 && now.Etcd == r.seen.Etcd && revision >= r.through &&
		(now.Leader == r.seen.Leader || now.Leader > r.through) && (now.Settings == r.seen.Settings || now.Settings > r.through)
}

// writes is what happened to the keys before the revision from.
type writes struct {
	from int64
	// gap says that some are unknown.
	gap, paused bool
	// takers took the leader key. Those in unfinished have not recorded a promotion since.
	takers, unfinished []string
	// founding says that the next taker has made the database, and so needs no promotion.
	founding bool
}

// catchUp goes through the writes up to the revision last, or else skips those that etcd has compacted.
func (r *Reader) catchUp(ctx context.Context, etcd *clientv3.Client, w *writes, last int64) error {
	ctx, cancel := context.WithCancel(clientv3.WithRequireLeader(ctx))
	defer cancel()
	// One watch keeps the keys' writes in order. The others that sort between them are rarely written.
	for reply := range etcd.Watch(ctx, r.settingsKey, clientv3.WithRange(r.leaderKey+"\x00"), clientv3.WithRev(w.from)) {
		if reply.CompactRevision != 0 {
			w.from, w.gap, w.founding = reply.CompactRevision, true, false
			return nil
		} else if err := reply.Err(); err != nil {
			return err
		}
		for _, event := range reply.Events {
			r.note(w, event)
			if w.from = event.Kv.ModRevision + 1; w.from > last {
				return nil
			}
		}
	}
	return errors.Join(errors.New("the watch ended"), ctx.Err())
}

func (r *Reader) note(w *writes, event *clientv3.Event) {
	switch key, value := string(event.Kv.Key), event.Kv.Value; key {
	case r.leaderKey:
		if event.Type == mvccpb.PUT {
			if w.takers = append(w.takers, string(value)); !w.founding {
				w.unfinished = append(w.unfinished, string(value))
			}
		}
		w.founding = false
	case r.settingsKey:
		// Only a leader creates the settings, except for the member that is about to be the first.
		w.paused, w.founding = w.paused || paused(value), event.IsCreate()
	case r.historyKey:
		promoted := lastPromoted(value)
		w.unfinished = slices.DeleteFunc(w.unfinished, func(name string) bool { return name == promoted })
	}
}

// lastPromoted returns the member that wrote Patroni's list of timelines, which it does once it is a
// primary. A line has a timeline, an LSN, a reason and a time, and then that name.
func lastPromoted(history []byte) (name string) {
	var lines [][5]json.RawMessage
	if json.Unmarshal(history, &lines) != nil || len(lines) == 0 || json.Unmarshal(lines[len(lines)-1][4], &name) != nil {
		return ""
	}
	return name
}

// paused reports whether Patroni's settings suspend it, or cannot be understood.
func paused(settings []byte) bool {
	var parsed struct {
		Pause json.RawMessage `json:"pause"`
	}
	if json.Unmarshal(settings, &parsed) != nil {
		return true
	}
	value := strings.ToLower(strings.Trim(string(parsed.Pause), `"`))
	return !slices.Contains([]string{"", "null", "false", "off", "no", "0"}, value)
}
