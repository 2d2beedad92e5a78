package cohortnet_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"example.com/cohortnet"
	"example.com/cohortnet/internal/testing/testnet"
)

func expectError(t *testing.T, err, expected error, expectedText string) {
	t.Helper()
	if !errors.Is(err, expected) || !strings.Contains(err.Error(), expectedText) {
		t.Errorf("err=%v, expected %q with the text %q", err, expected, expectedText)
	}
}

func getError[Value any](_ Value, err error) error { return err }

func TestInvalidConfigIsNamed(t *testing.T) {
	genesis := testnet.New(t, testnet.Options{PeerCount: 1}).Genesis
	for expectedText, corrupt := range map[string]func(*cohortnet.Config){
		"genesis":                   func(c *cohortnet.Config) { c.Genesis = nil },
		`mode="client"`:             func(c *cohortnet.Config) { c.Mode = "client" },
		"data directory":            func(c *cohortnet.Config) { c.DataDirectory = "" },
		`listenAddress="4000"`:      func(c *cohortnet.Config) { c.ListenAddress = "4000" },
		`PublicAddress="127.0.0.1"`: func(c *cohortnet.Config) { c.PublicAddress = "127.0.0.1" },
		"publicAddress=0.0.0.0:1":   func(c *cohortnet.Config) { c.PublicAddress = "0.0.0.0:1" },
		`BootstrapAddresses[0]="x"`: func(c *cohortnet.Config) { c.BootstrapAddresses = []string{"x"} },
		"bandwidthBudget=-1":        func(c *cohortnet.Config) { c.BandwidthBudget = -1 },
		"create data directory":     func(c *cohortnet.Config) { c.DataDirectory = os.DevNull },
		"public half":               func(c *cohortnet.Config) { c.IdentityKey = make([]byte, ed25519.PrivateKeySize) },
		"invitation":                func(c *cohortnet.Config) { c.Invitation = "?" },
	} {
		config := cohortnet.Config{Genesis: genesis, DataDirectory: t.TempDir(), ListenAddress: "127.0.0.1:0"}
		corrupt(&config)
		expectError(t, getError(cohortnet.New(config)), cohortnet.ErrInvalidConfig, expectedText)
	}
	expectError(t, getError(cohortnet.ParseGenesis([]byte("{"))), cohortnet.ErrInvalidConfig, "genesis")
	for _, expected := range []error{cohortnet.ErrInvalidConfig, os.ErrNotExist} {
		expectError(t, getError(cohortnet.LoadGenesis(t.TempDir()+"/absent.json")), expected, "absent.json")
	}
}

func TestInvalidArgumentIsNamedAndNotStored(t *testing.T) {
	network := testnet.New(t, testnet.Options{PeerCount: 1})
	ctx, node := testnet.NewContext(t), startNode(t, network, cohortnet.ModeProvide)
	var longTags []string
	for letter := range 16 {
		longTags = append(longTags, strings.Repeat(string(rune('a'+letter)), 64))
	}
	for expectedText, err := range map[string]error{
		"topic has 0 bytes":     getError(node.Advertise(ctx, "", cohortnet.Advertisement{})),
		"control characters":    getError(node.Withdraw(ctx, "a\nb")),
		"lease=1s":              getError(node.Advertise(ctx, "t", cohortnet.Advertisement{Lease: time.Second})),
		`"localhost:80"`:        getError(node.Advertise(ctx, "t", cohortnet.Advertisement{Addresses: []string{"localhost:80"}})),
		"payload has 257 bytes": getError(node.Advertise(ctx, "t", cohortnet.Advertisement{Payload: make([]byte, 257)})),
		"shorten the addresses": getError(node.Advertise(ctx, "t", cohortnet.Advertisement{Payload: make([]byte, 256), Tags: longTags, Addresses: []string{"/dns4/gpu-worker-1.example.org/tcp/9000"}})),
		"count=-1":              getError(node.Sample(ctx, "t", cohortnet.SampleOptions{Count: -1})),
		"topic has 256 bytes":   getError(node.DescribeTopic(ctx, strings.Repeat("t", 256))),
		"cursor":                getError(node.List(ctx, "t", cohortnet.ListOptions{Cursor: "?"})),
		`"alice"`:               getError(node.FindProvider(ctx, "t", "alice")),
		"Issuers[0]":            getError(node.Watch(ctx, "t", cohortnet.Filter{Issuers: []ed25519.PublicKey{nil}})),
		"lookup":                getError(node.Resume(ctx, nil)),
		"issuerKey has 0 bytes": getError(cohortnet.Endorse(network.Genesis, nil, node.ID(), time.Now())),
		"half of issuerKey":     getError(cohortnet.Endorse(network.Genesis, make([]byte, ed25519.PrivateKeySize), node.ID(), time.Now())),
	} {
		expectError(t, err, cohortnet.ErrInvalidArgument, expectedText)
	}
	if registrations := node.Status().Registrations; len(registrations) > 0 {
		t.Errorf("registrations=%+v, expected none", registrations)
	}
	expectError(t, getError(startNode(t, network, cohortnet.ModeSeek).Withdraw(ctx, "t")), cohortnet.ErrSeekOnly, "seek")
}

func TestUnreachableNetworkRefusesAndCloseEndsCalls(t *testing.T) {
	node := startNode(t, testnet.New(t, testnet.Options{PeerCount: 1}), cohortnet.ModeProvide)
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	expectError(t, getError(node.Sample(ctx, "t", cohortnet.SampleOptions{Count: 1, AllowPartial: true})), cohortnet.ErrRefused, "no_header")

	events, err := node.Watch(t.Context(), "t", cohortnet.Filter{})
	requireNoError(t, err)
	time.AfterFunc(100*time.Millisecond, func() { _ = node.Close() })
	if err := getError(node.Advertise(t.Context(), "t", cohortnet.Advertisement{})); err == nil || node.WaitReady(t.Context()) == nil {
		t.Error("a call succeeded without a network")
	}
	for event := range events {
		if event.Kind != cohortnet.EventStale {
			t.Errorf("event kind=%s without a network", event.Kind)
		}
	}
	expectError(t, node.WaitForProviders(t.Context(), "t", 1, cohortnet.Filter{}), cohortnet.ErrClosed, "closed")
	expectError(t, getError(node.Replicate(t.Context(), "t")), cohortnet.ErrClosed, "closed")
}

func TestNilArgumentIsInvalid(t *testing.T) {
	const providerID = "12D3KooWPVr76uCPh4nrSXnYBJPHfMubrxTRjg9c7qFzh4rvDCeD"
	for _, err := range []error{
		getError(cohortnet.Draw(&cohortnet.Genesis{}, nil, "seed")),
		getError(cohortnet.Draw(nil, &cohortnet.Proof{}, "seed")),
		cohortnet.VerifyDraw(&cohortnet.Genesis{}, nil, "digest", "seed"),
		cohortnet.VerifyDraw(nil, &cohortnet.Proof{}, "digest", "seed"),
		cohortnet.VerifyIdentity(nil, providerID, cohortnet.IdentityStatement{}, nil),
		getError(cohortnet.Endorse(nil, make([]byte, ed25519.PrivateKeySize), providerID, time.Time{})),
	} {
		expectError(t, err, cohortnet.ErrInvalidArgument, "is nil")
	}
}
