package node

import (
	"net/netip"
	"testing"
)

func TestOnlyTheSocketsOwnIPv4AddressIsUntranslated(t *testing.T) {
	for _, test := range []struct {
		external, listenAddress string
		expected                bool
	}{
		{"192.0.2.1:7410", "192.0.2.1:7410", true},
		{"127.0.0.1:7410", "0.0.0.0:7410", true},
		{"127.0.0.1:7410", "[::]:7410", true},
		{"192.0.2.1:7410", "10.0.0.2:7410", false},
		{"192.0.2.1:7410", "0.0.0.0:7410", false},
		{"192.0.2.1:7411", "192.0.2.1:7410", false},
		{"192.0.2.1:0", "192.0.2.1:7410", false},
		{"[2001:db8::1]:7410", "[2001:db8::1]:7410", false},
	} {
		if actual := isUntranslated(netip.MustParseAddrPort(test.external), netip.MustParseAddrPort(test.listenAddress)); actual != test.expected {
			t.Errorf("external=%s, listenAddress=%s: isUntranslated=%t, expected %t", test.external, test.listenAddress, actual, test.expected)
		}
	}
}
