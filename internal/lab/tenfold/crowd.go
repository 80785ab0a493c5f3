//go:build linux

package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"os/exec"
	"time"
)

// crowdWord, as the first argument, makes this program a crowd of clients. Their handshakes would hold up the threads that time reads.
const crowdWord = "run-crowd"

// crowd has as many clients again connect at once, and then hang up.
func (c *cluster) crowd(ctx context.Context) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	cmd := exec.CommandContext(ctx, self, crowdWord, string(c.dir), c.addr)
	cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
	return cmd.Run()
}

// runIfCrowd does not return if this process is a crowd.
func runIfCrowd() {
	if len(os.Args) != 4 || os.Args[1] != crowdWord {
		return
	}
	c := &cluster{addr: os.Args[3]}
	err := files(os.Args[2]).readOptions(&c.Options)
	began := time.Now()
	if err == nil {
		_, err = c.dialAll()
	}
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("%d more clients connected in %v.\n", c.Clients, time.Since(began).Round(time.Millisecond))
	os.Exit(0)
}
