package edge

import (
	"bytes"
	"fmt"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/model/read"
	"github.com/freshet/freshet/internal/model/token"
)

// maxJoinBytes bounds the tokens of one join. It fits the replies of 500 reads at their usual longest.
const maxJoinBytes = 256 << 10

// fcall serves FCALL_RO. Sessions borrow this command because every stock client already knows how to route it.
func (s *connection) fcall(args [][]byte) {
	name, keyCount, rest := string(args[1]), string(args[2]), args[3:]
	mode := cache.Session
	switch name {
	case "get_strict", "get_many_strict":
		mode = cache.Strict
	case "get_causal":
		mode = read.Causal
	case "get_snapshot":
		mode = read.Snapshot
	}
	switch name {
	case "get", "get_strict", "get_causal":
		if keyCount != "1" || len(rest) < 1 || len(rest) > 2 {
			s.w.Error("ERR usage: FCALL_RO " + name + " 1 key token; join several tokens with commas, and read several keys with get_many")
		} else if len(rest) == 1 {
			s.readOne(rest[0], nil, mode, asRowAndToken)
		} else {
			s.readOne(rest[0], rest[1], mode, asRowAndToken)
		}
	case "get_many", "get_many_strict", "get_snapshot":
		// The keys are plain arguments, since clients refuse to send declared keys of several slots.
		if keyCount != "0" || len(rest) < 2 {
			s.w.Error("ERR usage: FCALL_RO " + name + " 0 token key...")
		} else {
			s.getMany(rest[1:], rest[0], mode)
		}
	case "watch":
		s.watchCommand(keyCount, rest)
	case "join":
		if keyCount != "0" {
			s.w.Error("ERR usage: FCALL_RO join 0 token...")
		} else {
			s.join(rest)
		}
	case "shard_of":
		if keyCount != "1" || len(rest) != 1 {
			s.w.Error("ERR usage: FCALL_RO shard_of 1 key")
		} else {
			s.shardOfCommand(rest[0])
		}
	default:
		s.w.Error("ERR Function not found: Freshet has get, get_strict, get_causal, get_many, get_many_strict, get_snapshot, watch, join and shard_of")
	}
}

// undeclaredKeys returns those that a call of a function with no declared key reads.
func undeclaredKeys(args [][]byte) [][]byte {
	if !bytes.HasPrefix(args[1], []byte("get_many")) && string(args[1]) != "get_snapshot" {
		return nil
	}
	return args[4:min(len(args), 4+maxBatchKeys)]
}

func (s *connection) getMany(keys [][]byte, sessionToken []byte, mode cache.Mode) {
	switch short, err := token.Join(string(sessionToken)); {
	case err != nil:
		s.w.Error("ERR " + err.Error())
	case mode == read.Snapshot:
		s.snapshotCommand(keys, []byte(short))
	case tooManyForToken(len(keys), len(short)) != "":
		s.w.Error("ERR " + tooManyForToken(len(keys), len(short)))
	default:
		s.readMany(keys, []byte(short), mode, asRowsThenToken)
	}
}

// tooManyForToken says why a command may not have so many keys, if so. Each key's read parses the token anew.
func tooManyForToken(keys, tokenBytes int) string {
	if keys*tokenBytes <= maxRequestBytes {
		return ""
	}
	return fmt.Sprintf("with a token of %d bytes, a command may name at most %d keys", tokenBytes, maxRequestBytes/tokenBytes)
}

func (s *connection) join(args [][]byte) {
	tokens, size := make([]string, 0, len(args)), 0
	for _, arg := range args {
		if size += len(arg); size > maxJoinBytes {
			s.w.Error(fmt.Sprintf("ERR join takes at most %d bytes of tokens; join them in steps", maxJoinBytes))
			return
		}
		tokens = append(tokens, token.Split(string(arg), token.MaxBytes)...)
	}
	if short, err := s.shorten(tokens...); err != nil {
		s.w.Error("ERR " + err.Error())
	} else {
		s.w.Bulk([]byte(short))
	}
}

// joinedToken covers the tokens of some answers.
type joinedToken string

func (t *joinedToken) add(next []byte) {
	if len(next) > 0 && string(next) != string(*t) {
		*t = joinedToken(token.Merge(string(*t), string(next)))
	}
}
