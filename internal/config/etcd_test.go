package config

import (
	"testing"

	"github.com/freshet/freshet/internal/lab/knownbug"
)

// With only one, a node is locked out of etcd from the password's change until its own reload.
func TestAFileMayListTheOldAndTheNewPasswordOfEtcd(t *testing.T) {
	const etcd = "\nname: a\netcd: {endpoints: ['http://127.0.0.1:2379'], user: freshet, password: "
	parse(t, minimal+etcd+"old}")
	_, broken := Parse("f.yaml", []byte(minimal+etcd+"[old, new]}"))
	knownbug.Expect(t, "O807", broken)
}
