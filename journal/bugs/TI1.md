# TI1: Idle TLS connections filled the pool for replies

## Found by
An independent tester (a model).

## How it showed
With 2,000 idle TLS connections that had each made one request of 16 kB, another client's long pipeline hung. With 2,700, large rows were refused for good, and past about 3,070 connections were closed.

## Cause
A `tls.Conn` keeps an input buffer as large as the largest record that it has had. It was charged to the pool for the connection's life.

## Fix
After each read, the loop frees those of the `tls.Conn`'s input buffers that are empty and over 1,258 bytes. One with part of a record is charged at its real size. `crypto/tls` has no call for that, so `tlsinput.go` finds
three private fields by name and type. If a release of Go changes them, it touches nothing and charges 32 KiB a connection, and the test fails.

Charging the buffers to an allowance of their own would only have moved the books: 10,000 of them are at least 160 MB of the 300.

## Cost
A TLS request of over about 1 kB allocates its buffer anew; the time was not measured. The node depends on private fields of `crypto/tls`. Connections outside the epoll loops, as on macOS, still keep their buffers, uncharged.

## Test
`TestIdleTLSConnectionsHoldNothing`.
