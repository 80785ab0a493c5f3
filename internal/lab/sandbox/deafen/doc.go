// Package deafen makes a child process's TCP port drop every packet that arrives.
//
// It attaches a socket filter to the child's own sockets, so traffic needs no proxy at other
// times. That takes Linux 5.6 and a parent's usual right to trace its child, which some
// container runtimes withhold. Some kernels also let only root filter a TCP socket.
package deafen
