//go:build unix

package consensus

import "syscall"

// getSocketLimit leaves half of the files that the process may open to everything but the consensus port.
// CometBFT panics when it cannot accept a connection.
func getSocketLimit() int {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return maxSocketCount
	}
	return int(min(limit.Cur/2, maxSocketCount))
}
