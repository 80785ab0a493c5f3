// Package memcached speaks memcached's meta commands, a whole batch to a system call.
//
// The usual Go client, gomemcache, has neither leases nor pipelining, so it would be a weak peer.
// A hit allocates nothing here. A connection is for one goroutine at a time.
package memcached

import (
	"bufio"
	"bytes"
	"fmt"
	"net"
	"strconv"
	"time"

	"github.com/freshet/freshet/baseline/pool"
)

// Args returns the server's command line.
func Args(host, port string, megabytes int) []string {
	return []string{
		"--listen", host, "--port", port, "--memory-limit", strconv.Itoa(megabytes),
		"--user", "nobody", // It is ignored unless run as root.
		"--threads", "1",
		// By default a connection yields, and its replies are sent, after every 20 requests.
		"--max-reqs-per-event", "2048",
	}
}

// readBuffer holds the largest item that memcached accepts by default.
const readBuffer = 1<<20 + 1024

// withLease has the server leave an empty item on a miss, and tell the first caller that it won.
var withLease = fmt.Sprintf(" v c N%d\r\n", pool.LeaseTTL/time.Second)

type conn struct {
	socket     net.Conn
	replies    *bufio.Reader
	out, stamp []byte
}

// Dial is a pool.Dial.
func Dial(addr string) (pool.Conn, error) {
	socket, err := net.DialTimeout("tcp", addr, pool.Timeout)
	if err != nil {
		return nil, err
	}
	return &conn{socket: socket, replies: bufio.NewReaderSize(socket, readBuffer)}, nil
}

func (c *conn) Close() { c.socket.Close() }

func (c *conn) send() error {
	_ = c.socket.SetDeadline(time.Now().Add(pool.Timeout)) // If this fails, so does the write.
	_, err := c.socket.Write(c.out)
	c.out = c.out[:0]
	return err
}

func (c *conn) line() ([]byte, error) {
	line, err := c.replies.ReadSlice('\n')
	return bytes.TrimSuffix(line, []byte("\r\n")), err
}

func (c *conn) Lookup(mode pool.Mode, keys []string, each func(int, pool.Item)) error {
	flags := withLease
	if mode == pool.Peek {
		flags = " v c u\r\n"
	}
	if err := c.ask(keys, flags); err != nil {
		return err
	}
	return c.Answers(len(keys), each)
}

func (c *conn) Ask(keys []string) error { return c.ask(keys, withLease) }

func (c *conn) ask(keys []string, flags string) error {
	for _, key := range keys {
		c.out = append(append(append(c.out, "mg "...), key...), flags...)
	}
	return c.send()
}

func (c *conn) Answers(count int, each func(int, pool.Item)) error {
	for i := range count {
		item, err := c.item()
		if err != nil {
			return err
		}
		each(i, item)
	}
	return nil
}

// item reads "EN", or "VA SIZE FLAGS" and a value.
func (c *conn) item() (item pool.Item, err error) {
	line, err := c.line()
	if err != nil || string(line) == "EN" {
		return item, err
	}
	sizeText, flags, _ := bytes.Cut(bytes.TrimPrefix(line, []byte("VA ")), []byte(" "))
	size, err := strconv.Atoi(string(sizeText))
	if err != nil {
		return item, fmt.Errorf("memcached answered mg with %q", line)
	}
	stamp, rest, _ := bytes.Cut(bytes.TrimPrefix(flags, []byte("c")), []byte(" "))
	c.stamp = append(c.stamp[:0], stamp...)
	item = pool.Item{State: pool.Hit, Stamp: c.stamp}
	if bytes.IndexByte(rest, 'W') >= 0 {
		item.State = pool.Won
	} else if size == 0 {
		item.State = pool.Leased
	}
	value, err := c.replies.Peek(size + 2)
	if err != nil {
		return item, err
	}
	item.Entry = value[:size]
	_, err = c.replies.Discard(size + 2)
	return item, err
}

func (c *conn) Write(writes []pool.Write) (lost []int, err error) {
	for _, w := range writes {
		switch seconds := int(w.TTL / time.Second); {
		case w.Entry == nil:
			c.out = fmt.Appendf(c.out, "md %s\r\n", w.Key)
		case w.Stamp == "":
			c.out = fmt.Appendf(c.out, "ms %s %d T%d ME\r\n%s\r\n", w.Key, len(w.Entry), seconds, w.Entry)
		default:
			c.out = fmt.Appendf(c.out, "ms %s %d T%d C%s\r\n%s\r\n", w.Key, len(w.Entry), seconds, w.Stamp, w.Entry)
		}
	}
	if err := c.send(); err != nil {
		return nil, err
	}
	for i, w := range writes {
		line, err := c.line()
		if err != nil {
			return nil, err
		}
		if w.Entry != nil && !bytes.HasPrefix(line, []byte("HD")) {
			lost = append(lost, i)
		}
	}
	return lost, nil
}

func (c *conn) Empty() error {
	c.out = append(c.out, "flush_all\r\n"...)
	if err := c.send(); err != nil {
		return err
	}
	_, err := c.line()
	return err
}
