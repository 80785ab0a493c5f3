package edge

import (
	"fmt"
	"strconv"

	"github.com/freshet/freshet/internal/edge/resp"
)

// redisVersion is what clients are told, since they choose commands by it. Version 7 has FCALL_RO.
// From 8 on rueidis would discover by CLUSTER SHARDS, and keep only one shard of each master.
const redisVersion = "7.2.0"

// hello serves HELLO [version [AUTH user password] [SETNAME name]].
func (s *connection) hello(args [][]byte) {
	version := s.w.Version
	if len(args) > 1 {
		switch string(args[1]) {
		case "2":
			version = resp.RESP2
		case "3":
			version = resp.RESP3
		default:
			s.w.Error("NOPROTO unsupported protocol version: use 2 or 3")
			return
		}
	}
	for options := args[min(2, len(args)):]; len(options) > 0; {
		switch option := word(options[0]); {
		case option == "auth" && len(options) >= 3:
			if !s.authenticate(options[2]) {
				return
			}
			options = options[3:]
		case option == "setname" && len(options) >= 2:
			s.setName(options[1])
			options = options[2:]
		default:
			s.w.Error("ERR usage: HELLO [version [AUTH user password] [SETNAME name]]")
			return
		}
	}
	if !s.mayRead {
		s.w.Error(noAuth)
		return
	}
	s.w.Version = version
	var zone []string
	if name := s.server.zone(); name != "" {
		zone = []string{"availability_zone", name}
	}
	s.w.Map(7 + len(zone)/2)
	s.w.Text("server", "freshet", "version", redisVersion, "proto")
	s.w.Int(int(version))
	s.w.Text("id")
	s.w.Int(s.id)
	s.w.Text("mode", "cluster", "role", "master", "modules")
	s.w.Array(0)
	s.w.Text(zone...)
}

// auth serves AUTH [user] password. The password alone decides the right.
func (s *connection) auth(args [][]byte) {
	if len(args) > 3 {
		s.w.Error("ERR usage: AUTH [user] password")
	} else if s.authenticate(args[len(args)-1]) {
		s.ok(args)
	}
}

func (s *connection) quit(args [][]byte) {
	s.ok(args)
	s.ending = true
}

// ping serves PING and ECHO.
func (s *connection) ping(args [][]byte) {
	if len(args) == 1 {
		s.w.Simple("PONG")
	} else {
		s.w.Bulk(args[1])
	}
}

func (s *connection) selectDatabase(args [][]byte) {
	if string(args[1]) == "0" {
		s.ok(args)
	} else {
		s.w.Error("ERR SELECT is not allowed in cluster mode")
	}
}

func (s *connection) setName(name []byte) {
	s.name = string(name[:min(len(name), maxNameBytes)])
	s.behalf = behalfOfName(s.name)
}

func (s *connection) client(args [][]byte) {
	switch sub := word(args[1]); {
	case sub == "id":
		s.w.Int(s.id)
	case sub == "getname" && s.name == "":
		s.w.Null()
	case sub == "getname":
		s.w.Text(s.name)
	case sub == "setname" && len(args) == 3:
		s.setName(args[2])
		s.ok(args)
	case sub == "setinfo", sub == "capa", sub == "no-evict", sub == "no-touch":
		s.ok(args)
	case sub == "tracking" && tracksNothing(args[2:]):
		s.ok(args)
	case sub == "tracking":
		s.w.Error(noInvalidations)
	case sub == "caching":
		s.bar = afterCaching
		s.w.Error(noInvalidations)
	case sub == "reply" && len(args) == 3 && word(args[2]) == "on":
		s.ok(args)
	case sub == "reply":
		// The client would take the replies that it does not expect for those of later commands.
		s.fail("ERR Freshet replies to every command, so CLIENT REPLY closes the connection")
	default:
		s.unknownSubcommand(args)
	}
}

// tracksNothing accepts OFF, and ON OPTIN, which rueidis sends by default. Under OPTIN a client
// caches only what follows CLIENT CACHING YES, and both are refused.
func tracksNothing(options [][]byte) bool {
	var words string
	for _, option := range options[:min(len(options), 4)] {
		words += word(option) + " "
	}
	return words == "off " || words == "on optin " || words == "on optin noloop "
}

// info sends every section, whichever was asked for.
func (s *connection) info([][]byte) {
	stats := s.server.Stats()
	s.w.Text(fmt.Sprintf("# Server\r\nredis_version:%s\r\nserver_name:freshet\r\nredis_mode:cluster\r\nrun_id:%s\r\navailability_zone:%s\r\n\r\n"+
		"# Clients\r\nconnected_clients:%d\r\nmaxclients:%d\r\n\r\n"+
		"# Persistence\r\nloading:0\r\n\r\n"+
		"# Stats\r\ntotal_commands_processed:%d\r\nrejected_connections:%d\r\n\r\n"+
		"# Replication\r\nrole:master\r\n\r\n"+
		"# Cluster\r\ncluster_enabled:1\r\n",
		redisVersion, redisID(s.server.self()), s.server.zone(), stats.Connections, s.server.options.MaxConnections, stats.Requests, stats.TurnedAway))
}

// config serves CONFIG GET for the settings that tools ask about when they start.
func (s *connection) config(args [][]byte) {
	if word(args[1]) != "get" {
		s.unknownSubcommand(args)
		return
	}
	settings := map[string]string{"save": "", "appendonly": "no", "maxclients": strconv.Itoa(s.server.options.MaxConnections)}
	var pairs []string
	for _, name := range args[2:] {
		if value, known := settings[word(name)]; known {
			pairs = append(pairs, word(name), value)
		}
	}
	s.w.Map(len(pairs) / 2)
	s.w.Text(pairs...)
}
