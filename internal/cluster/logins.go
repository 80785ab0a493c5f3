package cluster

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
)

const shortestLoginPause, longestLoginPause = time.Second, 16 * time.Second

// logins paces a password that etcd has refused. Its client logs in again for every request, and each try costs etcd
// a slow hash, which can leave no time for the new password. A reload brings a new client, which does not wait.
type logins struct {
	mu        sync.Mutex
	refusal   error
	pause     time.Duration
	notBefore time.Time
}

func (l *logins) intercept(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	if _, isLogin := request.(*pb.AuthenticateRequest); !isLogin {
		return invoke(ctx, method, request, reply, conn, options...)
	}
	if err := l.takeTurn(); err != nil {
		return err
	}
	err := invoke(ctx, method, request, reply, conn, options...)
	l.note(err)
	return err
}

// takeTurn returns the last refusal, unless another try is due.
func (l *logins) takeTurn() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.refusal == nil {
		return nil
	} else if time.Now().Before(l.notBefore) {
		return l.refusal
	}
	l.postpone(min(2*l.pause, longestLoginPause))
	return nil
}

func (l *logins) note(err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch cause := rpctypes.Error(err); {
	case err == nil, errors.Is(cause, rpctypes.ErrAuthNotEnabled):
		l.refusal = nil
	case l.refusal == nil && errors.Is(cause, rpctypes.ErrAuthFailed):
		l.refusal = err
		l.postpone(shortestLoginPause)
	}
}

func (l *logins) postpone(pause time.Duration) {
	l.pause, l.notBefore = pause, time.Now().Add(pause-rand.N(pause/2))
}
