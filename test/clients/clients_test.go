package clients

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/logging"
	"github.com/redis/rueidis"
)

// client makes one request in a library's usual way: get KEY, mget KEY..., fcall FUNCTION KEY
// TOKEN, keyless FUNCTION ARGUMENT... or set KEY VALUE. A missing row is returned as "".
type client func(verb string, args ...string) ([]string, error)

// settings say how to configure a library.
type settings string

const (
	defaults settings = "defaults"
	// tuned are those that docs/redis-clients.md advises for a quick recovery.
	tuned settings = "tuned"
	// replicas has reads go to a slot's second holder too.
	replicas settings = "replicas"
	// zoned has reads go to zone z1.
	zoned settings = "zoned"
	// secured uses TLS with the certificate in $CERTIFICATE, and the password in $PASSWORD.
	secured settings = "secured"
)

func trusting(t *testing.T) *tls.Config {
	certificate, err := os.ReadFile(os.Getenv("CERTIFICATE"))
	roots := x509.NewCertPool()
	if err != nil || !roots.AppendCertsFromPEM(certificate) {
		t.Fatal("no certificate: ", err)
	}
	return &tls.Config{RootCAs: roots}
}

var libraries = map[string]func(*testing.T, settings, []string) client{
	"go-redis":   goRedis,
	"rueidis":    rueidisClient,
	"ioredis":    adapter("node", "adapter.js", "ioredis"),
	"node-redis": adapter("node", "adapter.js", "node-redis"),
	"glide":      adapter("node", "adapter.js", "glide"),
	"redis-py":   adapter("python3", "adapter.py"),
}

func texts(values []any, err error) ([]string, error) {
	result := make([]string, len(values))
	for i, value := range values {
		result[i], _ = value.(string)
	}
	return result, err
}

func init() { logging.Disable() }

func goRedis(t *testing.T, s settings, addrs []string) client {
	options := &redis.ClusterOptions{Addrs: addrs}
	switch s {
	case replicas:
		options.ReadOnly = true
	case secured:
		options.Password, options.TLSConfig = os.Getenv("PASSWORD"), trusting(t)
	case tuned:
		options.ClusterStateReloadInterval = time.Second
		options.DialTimeout, options.ReadTimeout, options.DialerRetries = 500*time.Millisecond, 1500*time.Millisecond, 1
	}
	cache, ctx := redis.NewClusterClient(options), t.Context()
	t.Cleanup(func() { _ = cache.Close() })
	return func(verb string, args ...string) ([]string, error) {
		switch verb {
		case "get":
			row, err := cache.Get(ctx, args[0]).Result()
			if errors.Is(err, redis.Nil) {
				err = nil
			}
			return []string{row}, err
		case "mget":
			return texts(cache.MGet(ctx, args...).Result())
		case "fcall":
			return texts(cache.FCallRO(ctx, args[0], args[1:2], args[2]).Slice())
		case "keyless":
			var rest []any
			for _, arg := range args[1:] {
				rest = append(rest, arg)
			}
			reply := cache.FCallRO(ctx, args[0], nil, rest...)
			if text, ok := reply.Val().(string); ok {
				return []string{text}, nil
			}
			return texts(reply.Slice())
		default:
			return nil, cache.Set(ctx, args[0], args[1], 0).Err()
		}
	}
}

func newRueidis(t *testing.T, s settings, addrs []string) rueidis.Client {
	options := rueidis.ClientOption{InitAddress: addrs}
	switch s {
	case replicas:
		options.SendToReplicas = func(command rueidis.Completed) bool { return command.IsReadOnly() }
	case zoned:
		options.SendToReplicas = func(command rueidis.Completed) bool { return command.IsReadOnly() }
		options.EnableReplicaAZInfo, options.ReadNodeSelector = true, rueidis.AZAffinityReplicasAndPrimaryNodeSelector("z1")
	case secured:
		options.Password, options.TLSConfig = os.Getenv("PASSWORD"), trusting(t)
	case tuned:
		options.ClusterOption.ShardsRefreshInterval = time.Second
		options.Dialer.Timeout, options.ConnWriteTimeout = 500*time.Millisecond, 1500*time.Millisecond
	}
	cache, err := rueidis.NewClient(options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(cache.Close)
	return cache
}

func rueidisClient(t *testing.T, s settings, addrs []string) client {
	cache := newRueidis(t, s, addrs)
	return func(verb string, args ...string) ([]string, error) {
		// rueidis retries reads until the deadline, so it needs one.
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		switch verb {
		case "get":
			row, err := cache.Do(ctx, cache.B().Get().Key(args[0]).Build()).ToString()
			if rueidis.IsRedisNil(err) {
				err = nil
			}
			return []string{row}, err
		case "mget":
			byKey, err := rueidis.MGet(cache, ctx, args)
			rows := make([]string, len(args))
			for i, key := range args {
				row := byKey[key]
				rows[i], _ = row.ToString()
			}
			return rows, err
		case "fcall":
			return cache.Do(ctx, cache.B().FcallRo().Function(args[0]).Numkeys(1).Key(args[1]).Arg(args[2]).Build()).AsStrSlice()
		case "keyless":
			reply := cache.Do(ctx, cache.B().FcallRo().Function(args[0]).Numkeys(0).Arg(args[1:]...).Build())
			if text, err := reply.ToString(); err == nil {
				return []string{text}, nil
			}
			return reply.AsStrSlice()
		default:
			return nil, cache.Do(ctx, cache.B().Set().Key(args[0]).Value(args[1]).Build()).Error()
		}
	}
}

// adapter runs a client in another language, and talks to it in lines of JSON.
func adapter(program string, args ...string) func(*testing.T, settings, []string) client {
	return func(t *testing.T, s settings, addrs []string) client {
		ctx, cancel := context.WithTimeout(t.Context(), 3*patience)
		cmd := exec.CommandContext(ctx, program, args...)
		cmd.Args, cmd.Stderr = append(append(cmd.Args, string(s)), addrs...), os.Stderr
		stdin, inErr := cmd.StdinPipe()
		stdout, outErr := cmd.StdoutPipe()
		if err := errors.Join(inErr, outErr, cmd.Start()); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() {
			cancel()
			_ = cmd.Wait()
		})
		requests, results := json.NewEncoder(stdin), json.NewDecoder(stdout)
		return func(verb string, args ...string) ([]string, error) {
			var result struct {
				Values []string
				Error  string
			}
			err := errors.Join(requests.Encode(append([]string{verb}, args...)), results.Decode(&result))
			if result.Error != "" {
				err = errors.New(result.Error)
			}
			return result.Values, err
		}
	}
}
