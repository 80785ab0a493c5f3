package cluster

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/embed"
	"google.golang.org/grpc"
)

func TestARefusedPasswordIsSeldomTriedAgain(t *testing.T) {
	var tries atomic.Int64
	w := newWorld(t, func(cfg *embed.Config) {
		cfg.BcryptCost = 4
		cfg.GRPCAdditionalServerOptions = []grpc.ServerOption{grpc.ChainUnaryInterceptor(
			func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
				if login, ok := request.(*pb.AuthenticateRequest); ok && login.GetName() == "node" {
					tries.Add(1)
				}
				return handle(ctx, request)
			})}
	})
	for _, user := range []string{"root", "node"} {
		_, errUser := w.client.UserAdd(t.Context(), user, "first")
		_, errRole := w.client.UserGrantRole(t.Context(), user, "root")
		must(t, errors.Join(errUser, errRole))
	}
	_, err := w.client.AuthEnable(t.Context())
	must(t, err)
	dial := func(user string) (setPassword func(string), read func() error) {
		client, err := Dial(w.config("a", "", store+"etcd: {endpoints: ['http://"+w.addr()+"'], user: "+user+", password: first}").Etcd)
		must(t, err)
		t.Cleanup(func() { _ = client.Close() })
		return func(password string) {
				_, err := client.UserChangePassword(t.Context(), "node", password)
				must(t, err)
			}, func() error {
				_, err := client.Get(t.Context(), "key")
				return err
			}
	}
	setPassword, _ := dial("root")
	_, read := dial("node")

	setPassword("second")
	const reads = 50
	for range reads {
		if err := read(); !refusesUser(err) {
			t.Fatalf("a read with the old password gave %v", err)
		}
	}
	if n := tries.Load(); n > reads/5 {
		t.Errorf("%d logins for %d reads", n, reads)
	}
	setPassword("first")
	eventually(t, "the password is tried again", func() bool { return read() == nil })
}
