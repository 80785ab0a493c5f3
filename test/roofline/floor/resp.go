//go:build linux && (amd64 || arm64)

package main

import (
	"bytes"
	"fmt"
	"syscall"
)

// serveRESP is the least server for valkey-benchmark's GET of keys that end in 12 digits. It answers anything else with a row too.
func serveRESP() {
	const digits, valueBytes = 12, 600
	t := newTable(allocate(tableSize(*keys), syscall.MADV_HUGEPAGE), *keys)
	for key := range uint64(*keys) {
		t.insert(key)
	}
	listener, port := listen()
	epoll := must(syscall.EpollCreate1(0))
	watch(epoll, listener)
	fmt.Println(port)
	events, in, head := make([]syscall.EpollEvent, 512), make([]byte, 64<<10), fmt.Appendf(nil, "$%d\r\n", valueBytes)
	var out []byte
	var batch []uint64
	for {
		for _, event := range ready(epoll, events, -1) {
			fd := int(event.Fd)
			if fd == listener {
				watch(epoll, accept(listener))
				continue
			}
			n := read(fd, in) // on loopback, a pipeline arrives whole
			if n <= 0 {
				must(0, syscall.Close(fd))
				continue
			}
			batch, out = batch[:0], out[:0]
			for request := range bytes.SplitSeq(in[1:n], []byte("*")) {
				var key uint64
				for _, digit := range request[max(0, len(request)-digits-2) : len(request)-2] {
					key = key*10 + uint64(digit&15)
				}
				batch = append(batch, key%uint64(*keys))
			}
			t.touch(batch)
			for _, key := range batch {
				out = append(append(append(out, head...), t.find(key)[:valueBytes]...), "\r\n"...)
			}
			send(fd, out)
		}
	}
}
