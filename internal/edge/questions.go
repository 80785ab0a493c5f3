package edge

import (
	"strconv"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/edge/wire"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/read"
	"github.com/freshet/freshet/internal/model/token"
)

// answerQuestion serves a get whose mode reads no row. Any node can, and none waits.
func (s *connection) answerQuestion(get *wire.Get) *wire.Answer {
	if get.Mode == read.ShardOf {
		a := s.shardOf(get.Key)
		return &wire.Answer{ID: get.ID, Status: a.Status, Fresh: a.FreshUntil.Sub(s.now), Row: a.Row, Reason: a.Reason}
	}
	short, err := s.shorten(string(get.Token))
	if err != nil {
		return &wire.Answer{ID: get.ID, Status: read.Invalid, Reason: err.Error()}
	}
	return &wire.Answer{ID: get.ID, Status: read.Absent, Token: []byte(short)}
}

// shorten returns a short token that covers all of some others.
func (s *connection) shorten(tokens ...string) (string, error) {
	if resolve := s.server.options.ResolveTickets; resolve != nil {
		for i := range tokens { // Joining them first could give up naming each transaction.
			tokens[i] = resolve(s.now, tokens[i])
		}
	}
	return token.Join(tokens...)
}

func (s *connection) shardOf(key []byte) cache.Answer {
	if s.server.options.ShardOf == nil {
		return cache.Answer{Status: cache.Invalid, Reason: "this server knows no shards"}
	}
	return s.server.options.ShardOf(s.now, string(key))
}

func (s *connection) shardOfCommand(key []byte) {
	answer := s.shardOf(key)
	if shard, err := strconv.Atoi(string(answer.Row)); err == nil {
		s.w.Int(shard)
	} else {
		s.w.Error(s.server.errorFor(&answer, keyspace.SlotOf(key), asRow))
	}
}
