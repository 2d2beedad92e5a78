package authority

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"syscall"
)

const (
	// Loopback ports lie below the usual ephemeral ranges, so that the system assigns them to no other socket.
	firstLoopbackPort = 10_000
	// A process reserves a port by holding the TCP port that is loopbackPortCount higher.
	loopbackPortCount = 11_000
)

// FindLoopbackAddresses returns addresses for authorityCount authorities on 127.0.0.1, free for both UDP
// and TCP. Until this process exits, no other call in any process returns them, even while they are not bound.
func FindLoopbackAddresses(authorityCount int) ([]Addresses, error) {
	const maxFailureCount = 1000
	var reserved []Addresses
	for failureCount := 0; len(reserved) < authorityCount; {
		address := netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), firstLoopbackPort+rand.N[uint16](loopbackPortCount))
		if err := reserveAddress(address); err == nil {
			reserved = append(reserved, Addresses{Peer: address, Consensus: address})
		} else if failureCount++; failureCount == maxFailureCount {
			return nil, fmt.Errorf("found %d free loopback ports for authorityCount=%d: %w", len(reserved), authorityCount, err)
		}
	}
	return reserved, nil
}

func reserveAddress(address netip.AddrPort) error {
	// A child process would keep a probed port bound from its fork until its exec.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	endReservation, err := bindSocket(syscall.SOCK_STREAM, netip.AddrPortFrom(address.Addr(), address.Port()+loopbackPortCount))
	if err != nil {
		return err
	}
	for _, socketType := range []int{syscall.SOCK_STREAM, syscall.SOCK_DGRAM} {
		closeProbe, err := bindSocket(socketType, address)
		if err == nil {
			err = closeProbe()
		}
		if err != nil {
			return errors.Join(err, endReservation())
		}
	}
	return nil
}

// bindSocket bypasses package net, whose sockets the garbage collector closes, and whose poller
// can hold a reference to a closed socket. It requires syscall.ForkLock.
func bindSocket(socketType int, address netip.AddrPort) (closeSocket func() error, _ error) {
	socket, err := syscall.Socket(syscall.AF_INET, socketType, 0)
	if err != nil {
		return nil, fmt.Errorf("create socket: %w", err)
	}
	syscall.CloseOnExec(socket)
	closeSocket = func() error { return syscall.Close(socket) }
	if err := syscall.Bind(socket, &syscall.SockaddrInet4{Addr: address.Addr().As4(), Port: int(address.Port())}); err != nil {
		return nil, errors.Join(fmt.Errorf("bind socket: address=%s: %w", address, err), closeSocket())
	}
	return closeSocket, nil
}
