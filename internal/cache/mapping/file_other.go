//go:build !linux

package mapping

import (
	"errors"
	"net"
	"os"
)

var errLinuxOnly = errors.New("a node's memory can be shared only on Linux")

// Create fails.
func Create(string, int) (*os.File, []byte, error) { return nil, nil, errLinuxOnly }

// View is a read-only mapping of a node's file.
type View struct{ Bytes []byte }

// Open fails.
func Open(*os.File, int) (*View, error) { return nil, errLinuxOnly }

// Release does nothing.
func (*View) Release() {}

// SendOffer fails.
func SendOffer(*net.UnixConn, *Offer, ...*os.File) error { return errLinuxOnly }

// ReceiveOffer fails.
func ReceiveOffer(*net.UnixConn) (*Offer, []*os.File, error) { return nil, nil, errLinuxOnly }

// Greets fails.
func Greets(*net.UnixConn) (bool, error) { return false, errLinuxOnly }
