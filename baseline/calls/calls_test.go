package calls

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"runtime"
	"testing"

	"github.com/redis/rueidis"
	"golang.org/x/sync/errgroup"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

const (
	// callers each make one call after another.
	callers = 16
	// many is the length of a multi-get.
	many = 16
)

type (
	trip struct {
		ID, Rev      int64
		Status, Body string
	}
	stop struct {
		ID, Trip, Due, Step int64
		Rider               int32
		Status, Place       string
	}
)

// call reads some keys.
type call func(ctx context.Context, keys []string) error

func BenchmarkCalls(b *testing.B) {
	s := start(b)
	// An application has a heap. With none, the collector would run every few milliseconds.
	defer runtime.KeepAlive(make([]byte, 64<<20))
	for _, k := range kinds {
		b.Run(k.name, func(b *testing.B) {
			keys := s.load(b, k)
			token := s.write(b)
			run := func(name string, server, width int, c call) {
				b.Run(name, func(b *testing.B) { measure(b, server, keys, width, c) })
			}
			byGoClient := func(way string, client *freshet.Client) {
				run(way+"-Get", s.node.PID, 1, get(client))
				run(way+"-GetMany", s.node.PID, many, getMany(client))
				run(way+"-session", s.node.PID, 1, visit(client, token))
			}
			byGoClient("local", s.local)
			byGoClient("socket", s.remote)
			run("node-GET", s.node.PID, 1, redisGet(s.toNode))
			run("valkey-GET", s.valkey.PID(), 1, redisGet(s.toValkey))
			run("node-MGET", s.node.PID, many, redisMGet(s.toNode))
			run("valkey-MGET", s.valkey.PID(), many, redisMGet(s.toValkey))

			value, err := s.remote.Get(b.Context(), keys[0])
			check(b, err)
			ours, standard := decoders(k, value)
			run("Decode", s.node.PID, 1, ours)
			run("json.Unmarshal", s.node.PID, 1, standard)
		})
	}
}

func measure(b *testing.B, server int, keys []string, width int, c call) {
	b.ReportAllocs()
	clientBefore, serverBefore := cpuTime(b, os.Getpid()), cpuTime(b, server)
	var group errgroup.Group
	for caller := range callers {
		group.Go(func() (err error) {
			for i := b.N * caller / callers; i < b.N*(caller+1)/callers && err == nil; i++ {
				err = c(context.Background(), keys[i*width%draws:][:width])
			}
			return err
		})
	}
	check(b, group.Wait())
	b.ReportMetric(float64(cpuTime(b, os.Getpid())-clientBefore)/float64(b.N*width), "client-ns/key")
	b.ReportMetric(float64(cpuTime(b, server)-serverBefore)/float64(b.N*width), "server-ns/key")
}

// write returns the token of a write that names no key.
func (s *servers) write(b *testing.B) string {
	session := s.remote.NewSession()
	check(b, session.Write(b.Context(), pgtest.Connect(b, s.box.PrimaryDSN(0)), func(tx *freshet.Tx) error {
		_, err := tx.Exec(b.Context(), "INSERT INTO trips (id) VALUES ($1)", -s.lastID)
		return err
	}))
	return session.Token()
}

// present fails for an absent row or an empty list, either of which would be quick.
func present[T ~string | ~[]byte](value T, err error) error {
	if err == nil && len(value) <= len("[]") {
		return errors.New("a value is missing")
	}
	return err
}

func get(client *freshet.Client) call {
	return func(ctx context.Context, keys []string) error { return present(client.Get(ctx, keys[0])) }
}

func getMany(client *freshet.Client) call {
	return func(ctx context.Context, keys []string) error {
		for _, result := range client.GetMany(ctx, keys) {
			if err := present(result.Row, result.Err); err != nil {
				return err
			}
		}
		return nil
	}
}

// visit is a request that brings a token, reads one key, and takes the next token away.
func visit(client *freshet.Client, token string) call {
	return func(ctx context.Context, keys []string) error {
		session, err := client.ResumeSession(token)
		if err != nil {
			return err
		}
		defer session.Token()
		return present(session.Get(ctx, keys[0]))
	}
}

func redisGet(client rueidis.Client) call {
	return func(ctx context.Context, keys []string) error {
		return present(client.Do(ctx, client.B().Get().Key(keys[0]).Build()).ToString())
	}
}

func redisMGet(client rueidis.Client) call {
	return func(ctx context.Context, keys []string) error {
		values, err := client.Do(ctx, client.B().Mget().Key(keys...).Build()).ToArray()
		for _, value := range values {
			if err := present(value.ToString()); err != nil {
				return err
			}
		}
		return err
	}
}

func decoders(k kind, value freshet.Row) (ours, standard call) {
	if k.table == lists {
		return decodeBy(freshet.DecodeList[stop], value), unmarshal[[]stop](value)
	}
	return decodeBy(freshet.Decode[trip], value), unmarshal[trip](value)
}

func decodeBy[T any](decode func(freshet.Row, error) (T, error), value freshet.Row) call {
	return func(context.Context, []string) error {
		_, err := decode(value, nil)
		return err
	}
}

func unmarshal[T any](value freshet.Row) call {
	return func(context.Context, []string) error { return json.Unmarshal(value, new(T)) }
}
