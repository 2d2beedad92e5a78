package limit_test

import (
	"net"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

type recordingListener struct {
	net.Listener
	accepted chan net.Conn
}

func (l recordingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err == nil {
		l.accepted <- connection
	}
	return connection, err
}

func TestUnacknowledgedResponsesTimeOutAfterAMinute(t *testing.T) {
	accepted := make(chan net.Conn, 4)
	sendRequest(t, startServer(t, func(listener net.Listener) net.Listener { return recordingListener{listener, accepted} }, cap(accepted)))
	raw, err := (<-accepted).(syscall.Conn).SyscallConn()
	if err != nil {
		t.Fatal(err)
	}
	var timeout int
	if controlErr := raw.Control(func(descriptor uintptr) {
		timeout, err = unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT)
	}); controlErr != nil || err != nil || timeout != 60_000 {
		t.Errorf("TCP_USER_TIMEOUT=%d, expected 60000: %v, %v", timeout, controlErr, err)
	}
}
