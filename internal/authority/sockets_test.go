//go:build unix

package authority_test

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"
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

// checkHealth fails if the 512 idle connections before its own hold the 64 of the metrics port until they time out, which takes 80 s.
func checkHealth(t *testing.T, address string) {
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Second)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+"/healthz", nil)
	requireSuccess(t, err)
	response, err := new(http.Transport).RoundTrip(request)
	if err == nil {
		err = response.Body.Close()
	}
	if err != nil {
		t.Errorf("/healthz did not answer: %v", err)
	}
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
	checkHealth(t, strings.Fields(addresses)[1])
	_, _ = fmt.Fprintln(input) // fails after a crash
	rest, _ := io.ReadAll(output)
	if err := child.Wait(); err != nil {
		t.Errorf("the authority with fileLimit=%d failed: %v\n%s%.2000s", fileLimit, err, addresses, rest)
	}
}
