package config

import (
	"strings"

	"github.com/freshet/freshet/internal/model/keyspace"
)

// Address is a member's URL without its database.
type Address struct{ authority, parameters string }

// Address is equal for members that differ only in their database.
func (m Member) Address() Address {
	_, rest, _ := strings.Cut(m.URL, "://")
	location, parameters, _ := strings.Cut(rest, "?")
	authority, _, _ := strings.Cut(location, "/")
	return Address{authority, parameters}
}

// SharesAddress reports whether another shard has a member with the address of one of this shard's.
func (s Spec) SharesAddress(shard keyspace.Shard) bool {
	own := map[Address]bool{}
	for _, member := range s.Shards[shard].Members {
		own[member.Address()] = true
	}
	for i := range s.Shards {
		for _, member := range s.Shards[i].Members {
			if i != int(shard) && own[member.Address()] {
				return true
			}
		}
	}
	return false
}
