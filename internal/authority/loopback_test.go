package authority

import (
	"errors"
	"net"
	"testing"
)

func TestLoopbackAddressIsFreeAndStaysReserved(t *testing.T) {
	addresses, err := FindLoopbackAddresses(1)
	if err != nil {
		t.Fatal(err)
	}
	address := addresses[0].Peer
	listener, tcpErr := net.Listen("tcp", address.String())
	socket, udpErr := net.ListenPacket("udp", address.String())
	if err := errors.Join(tcpErr, udpErr); err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(listener.Close(), socket.Close()); err != nil {
		t.Fatal(err)
	}
	if reserveAddress(address) == nil {
		t.Errorf("address=%s was reserved twice", address)
	}
}
