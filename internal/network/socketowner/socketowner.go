// Package socketowner asks the kernel which local user holds the other end of a TCP connection.
package socketowner

import (
	"errors"
	"net"
)

// ErrUnknown reports that the kernel attributes a connection to no user.
var ErrUnknown = errors.New("the owner of the connection is unknown")

// Listener returns connections whose LocalAddr is an *Address. That address passes through every wrapper
// of a connection, and net/http puts it into each request's context.
type Listener struct{ net.Listener }

// Accept implements net.Listener.
func (l Listener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if tcp, isTCP := accepted.(*net.TCPConn); isTCP {
		return connection{tcp}, err
	}
	return accepted, err
}

type connection struct{ *net.TCPConn }

func (c connection) LocalAddr() net.Addr { return &Address{c.TCPConn.LocalAddr(), c.TCPConn} }

// Address is the local address of a connection that a Listener has accepted.
type Address struct {
	net.Addr
	connection *net.TCPConn
}

// FindPeerUser returns the ID of the user who created the socket at the other end of the connection.
// It fails with ErrUnknown unless that socket is in this network namespace, and both ends are open.
func (a *Address) FindPeerUser() (userID int, _ error) { return findPeerUser(a.connection) }
