//go:build !linux

package socketowner

import (
	"fmt"
	"net"
	"runtime"
)

// IsSupported reports whether the kernel reveals the owners of sockets.
func IsSupported() bool { return false }

func findPeerUser(*net.TCPConn) (int, error) {
	return 0, fmt.Errorf("%w on %s", ErrUnknown, runtime.GOOS)
}
