//go:build unix

package authority_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"strings"
	"testing"
)

const limitedChildVariable = "COHORTNET_TEST_LIMITED_AUTHORITY"

// runLimitedAuthority prints its TCP addresses, and must decide further blocks once a line arrives on standard input.
func runLimitedAuthority(t *testing.T) {
	n := newNetwork(t, 1, nil)
	n.startAuthorities(0)
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	requireSuccess(t, err)
	go func() { _ = n.authorities[0].ServeMetrics(t.Context(), listener) }()
	fmt.Println(n.genesis.Authorities[0].ConsensusAddress, listener.Addr())
	_, err = bufio.NewReader(os.Stdin).ReadString('\n')
	requireSuccess(t, err)
	n.waitForBlocks(0)
}

func TestIdleConnectionsDoNotExhaustTheOpenFiles(t *testing.T) {
	if os.Getenv(limitedChildVariable) != "" {
		runLimitedAuthority(t)
		return
	}
	t.Parallel()
	const fileLimit = 512
	child := exec.CommandContext(newTestContext(t), "sh", "-c", fmt.Sprintf(`ulimit -n %d; exec "$@" 2>&1`, fileLimit), "sh", os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), limitedChildVariable+"=1")
	input, err := child.StdinPipe()
	requireSuccess(t, err)
	pipe, err := child.StdoutPipe()
	requireSuccess(t, err)
	requireSuccess(t, child.Start())
	output := bufio.NewReader(pipe)
	addresses, err := output.ReadString('\n')
	requireSuccess(t, err)
	for _, address := range strings.Fields(addresses) {
		for range fileLimit {
			if socket, err := new(net.Dialer).DialContext(t.Context(), "tcp", address); err == nil { // fails after a crash
				t.Cleanup(func() { _ = socket.Close() })
			}
		}
	}
	_, _ = fmt.Fprintln(input) // fails after a crash
	rest, _ := io.ReadAll(output)
	if err := child.Wait(); err != nil {
		t.Errorf("the authority with fileLimit=%d failed: %v\n%s%.2000s", fileLimit, err, addresses, rest)
	}
}
