package edge

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/freshet/freshet/internal/edge/resp"
	"github.com/freshet/freshet/internal/edge/wire"
)

// command is a RESP command, described as COMMAND reports it.
type command struct {
	name string
	// arity is the number of arguments, the name included. If negative, it is the least number.
	arity int
	// firstKey and lastKey index the arguments that are keys. A lastKey of -1 is the last one.
	firstKey, lastKey int
	flag              string
	// greeting allows the command before authentication.
	greeting bool
	// unbarred allows it whatever the connection's bar.
	unbarred bool
	run      func(s *connection, args [][]byte)
}

// request is a parsed command.
type request struct {
	// command is nil if the name is unknown.
	command *command
	args    [][]byte
	// end is the offset in the input at which the next request starts.
	end int
}

// writeCommands are known by name so that they get a useful error. Some clients refuse to send
// what COMMAND does not list.
const writeCommands = `set setex psetex setnx setrange getset getdel getex mset msetnx append del unlink
	rename incr incrby incrbyfloat decr decrby expire pexpire expireat pexpireat persist hset hmset hsetnx
	hdel hincrby lpush rpush lpop rpop sadd srem zadd zrem xadd restore json.set json.del`

func commandTable() map[string]*command {
	commands := []command{
		{name: "get", arity: 2, firstKey: 1, lastKey: 1, flag: "readonly", run: (*connection).getCommand},
		{name: "mget", arity: -2, firstKey: 1, lastKey: -1, flag: "readonly", run: (*connection).mget},
		{name: "exists", arity: -2, firstKey: 1, lastKey: -1, flag: "readonly", run: (*connection).exists},
		// Redis lists these with movable keys, which costs redis-py a round trip for each call.
		{name: "fcall_ro", arity: -3, firstKey: 3, lastKey: 3, flag: "readonly", run: (*connection).fcall},
		{name: "fcall", arity: -3, firstKey: 3, lastKey: 3, flag: "readonly", run: (*connection).fcall},

		{name: "hello", arity: -1, greeting: true, run: (*connection).hello},
		{name: "auth", arity: -2, greeting: true, run: (*connection).auth},
		{name: "quit", arity: -1, greeting: true, unbarred: true, run: (*connection).quit},
		{name: strings.ToLower(wire.Command), arity: -2, greeting: true, run: (*connection).upgrade},
		{name: "ping", arity: -1, run: (*connection).ping},
		{name: "echo", arity: 2, run: (*connection).ping},
		{name: "select", arity: 2, run: (*connection).selectDatabase},
		{name: "client", arity: -2, run: (*connection).client},
		{name: "info", arity: -1, run: (*connection).info},
		{name: "config", arity: -2, run: (*connection).config},
		{name: "command", arity: -1, run: (*connection).describeCommands},
		{name: "cluster", arity: -2, run: (*connection).cluster},
		{name: "multi", arity: 1, unbarred: true, run: (*connection).multi},
		{name: "exec", arity: 1, unbarred: true, run: (*connection).exec},
		{name: "discard", arity: 1, unbarred: true, run: (*connection).discard},
		// Both holders of a slot always answer, so these change nothing.
		{name: "readonly", arity: 1, run: (*connection).okInClusterMode},
		{name: "readwrite", arity: 1, run: (*connection).ok},
		{name: "asking", arity: 1, run: (*connection).okInClusterMode},

		{name: "flushall", arity: -1, flag: "write", run: (*connection).refuseWrite},
		{name: "flushdb", arity: -1, flag: "write", run: (*connection).refuseWrite},
	}
	for name := range strings.FieldsSeq(writeCommands) {
		commands = append(commands, command{name: name, arity: -1, firstKey: 1, lastKey: 1, flag: "write", run: (*connection).refuseWrite})
	}
	// Clients send names in one case or the other, so most look-ups need no conversion.
	table := make(map[string]*command)
	for _, c := range commands {
		table[c.name], table[strings.ToUpper(c.name)] = &c, &c
	}
	return table
}

func (s *Server) lookup(name []byte) *command {
	if c := s.commands[string(name)]; c != nil {
		return c
	}
	return s.commands[word(name)]
}

// word returns a name or an option in lower case, cut to a length that suits an error.
func word(arg []byte) string { return strings.ToLower(string(arg[:min(len(arg), 64)])) }

func (c *command) keys(args [][]byte) [][]byte {
	switch {
	case c == nil || c.firstKey == 0 || c.firstKey >= len(args):
		return nil
	case c.lastKey < 0:
		return args[c.firstKey:min(len(args), c.firstKey+maxBatchKeys)]
	case strings.HasPrefix(c.name, "fcall") && string(args[2]) == "0":
		return undeclaredKeys(args)
	default:
		return args[c.firstKey : c.lastKey+1]
	}
}

// runCommands runs a batch of commands, and returns the bytes used.
func (s *connection) runCommands(input []byte) (used int) {
	if err := s.parseCommands(input); err != nil {
		s.garbled(err)
		return 0
	}
	s.expectKeys()

	ran := 0
	// What follows an upgrade is not RESP, and a login changes the size limit.
	for mayRead := s.mayRead; ran < len(s.work.requests) && !s.ending && s.frames == nil && s.mayRead == mayRead; ran++ {
		if s.paused = s.full(); s.paused {
			break
		}
		request := &s.work.requests[ran]
		s.runCommand(request.command, request.args)
		used = request.end
	}
	s.server.counters.requests.Add(s.stripe, uint64(ran))
	return used
}

// parseCommands fills the workspace with a batch. It reports an error only in the first request:
// a later one will be first in its turn.
func (s *connection) parseCommands(input []byte) error {
	limit := maxRequestBytes
	if !s.mayRead {
		limit = maxGreetingBytes
	}
	work := s.work
	work.args, work.requests, work.keys = work.args[:0], work.requests[:0], work.keys[:0]
	var last *command
	var lastName []byte
	for at := 0; at < len(input) && len(work.requests) < prefetchBatch && len(work.keys) < prefetchBatch; {
		args, size, err := resp.Parse(work.args, input[at:], limit)
		if at == 0 && errors.Is(err, resp.ErrTooLarge) {
			return fmt.Errorf("%w: the limit is %d bytes, and %d before AUTH", err, maxRequestBytes, maxGreetingBytes)
		}
		if at == 0 && err != nil {
			return err
		}
		if size == 0 {
			break
		}
		at += size
		args, work.args = args[len(work.args):], args
		if len(args) > 0 && string(args[0]) != string(lastName) {
			last, lastName = s.server.lookup(args[0]), args[0]
		}
		work.requests = append(work.requests, request{last, args, at})
		work.keys = append(work.keys, last.keys(args)...)
	}
	return nil
}

// expectKeys lets the cache overlap the memory stalls of a batch's keys. It comes before any try.
func (s *connection) expectKeys() {
	work := s.work
	work.batch.Expect(work.keys)
	work.hits.Batch = cmp.Or(s.sharedBatch, &work.batch)
}

const noAuth = "NOAUTH Authentication required: give the client this node's auth.read secret as its password"

func (s *connection) runCommand(c *command, args [][]byte) {
	switch {
	case len(args) == 0:
	case !s.mayRead && (c == nil || !c.greeting):
		s.w.Error(noAuth)
	case s.refusesBarred(c):
	case c == nil:
		s.w.Error("ERR unknown command '" + word(args[0]) + "': Freshet reads rows with GET, MGET, EXISTS and FCALL_RO")
	case len(args) != c.arity && (c.arity > 0 || len(args) < -c.arity):
		s.w.Error("ERR wrong number of arguments for '" + c.name + "' command")
	default:
		c.run(s, args)
	}
}

// garbled ends a connection whose next request cannot be found.
func (s *connection) garbled(err error) {
	s.server.options.Logger.Debug("closing a client's connection", "error", err)
	if s.frames == nil {
		s.w.Error("ERR Protocol error: " + err.Error())
	}
	s.ending = true
}

func (s *connection) ok([][]byte) { s.w.Simple("OK") }

// refuseWrite avoids the code READONLY, on which clients reconnect and try again.
func (s *connection) refuseWrite([][]byte) {
	s.w.Error("ERR Freshet is a read cache: writes go to the database, and the cache follows them")
}

func (s *connection) unknownSubcommand(args [][]byte) {
	s.w.Error("ERR unknown subcommand or wrong arguments for '" + word(args[0]) + " " + word(args[1]) + "'")
}

// describeCommands serves COMMAND, from which clients learn where the keys are.
func (s *connection) describeCommands(args [][]byte) {
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(s.server.commands)), func(name string) bool {
		return name != s.server.commands[name].name
	})
	switch {
	case len(args) == 1:
	case word(args[1]) == "count":
		s.w.Int(len(names))
		return
	case word(args[1]) != "info":
		s.unknownSubcommand(args)
		return
	case len(args) > 2:
		names = names[:0]
		for _, name := range args[2:] {
			names = append(names, word(name))
		}
	}
	s.w.Array(len(names))
	for _, name := range names {
		s.server.commands[name].describe(s.w)
	}
}

func (c *command) describe(w *resp.Writer) {
	if c == nil {
		w.Null()
		return
	}
	w.Array(10)
	w.Text(c.name)
	w.Int(c.arity)
	flags := strings.Fields(c.flag)
	w.Array(len(flags))
	for _, flag := range flags {
		w.Simple(flag)
	}
	w.Int(c.firstKey)
	w.Int(c.lastKey)
	w.Int(min(c.firstKey, 1)) // the step between keys
	for range 4 {             // categories, tips, key specifications and subcommands
		w.Array(0)
	}
}
