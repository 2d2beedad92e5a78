package cli

import (
	"errors"
	"net/netip"
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

func TestBootstrapSkipsNameThatDoesNotResolve(t *testing.T) {
	var addresses []netip.AddrPort
	var names []string
	var stderr strings.Builder
	command := &cobra.Command{}
	command.SetErr(&stderr)
	value := newBootstrapValue(command, &addresses, &names)
	// A name with an empty label fails without a DNS query.
	err := errors.Join(value.Set("a..b:7410"), value.Set("127.0.0.1:7410"))
	if err != nil || value.String() != "[127.0.0.1:7410]" || !strings.Contains(stderr.String(), "a..b") || value.Set("127.0.0.1") == nil {
		t.Errorf("addresses=%s, stderr=%q, error=%v, expected one address, a warning, and an error only without a port", value, stderr.String(), err)
	}
	if len(names) != 1 || names[0] != "a..b:7410" {
		t.Errorf("names=%q, expected the name to be kept for later lookups", names)
	}
}
