package cli

import (
	"crypto/rand"
	"errors"
	"net/netip"
	"os"
	"strings"
	"testing"

	"example.com/cohortnet/internal/authority"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/node"
)

// describeAuthority returns the flag for an authority at address, which nothing contacts.
func describeAuthority(t *testing.T, address string) string {
	directory, parsed := t.TempDir(), netip.MustParseAddrPort(address)
	secret, err := authority.GenerateSecret(rand.Reader)
	if err := errors.Join(err, authority.SaveAuthority(directory, secret, secret.DescribeAuthority(authority.Addresses{Peer: parsed, Consensus: parsed}))); err != nil {
		t.Fatal(err)
	}
	return "--authority=" + authority.GetDescriptionPath(directory)
}

func TestPublicNetworkIsSizedForItsReachableShare(t *testing.T) {
	directory := t.TempDir()
	arguments := []string{"init", "--dir", directory, describeAuthority(t, "203.0.113.1:7400")}
	for flags, expected := range map[string]string{
		"":                      "--reachable-share",
		"--set=cohort_count=32": "--reachable-share",
		"--reachable-share=50%": "33.3% of the seats",
		"--reachable-share=50% --set=cohort_size=160": "33.3% of the seats",
	} {
		message := runOperatorCommand(t.Context(), t, exitUsage, append(arguments, strings.Fields(flags)...)...)
		if entries, _ := os.ReadDir(directory); !strings.Contains(message, expected) || len(entries) > 0 {
			t.Fatalf("flags=%q: message=%q, files=%v, expected %q and no file", flags, message, entries, expected)
		}
	}
	if chosen := runForJSON[initResult](t, append(arguments, "--dir", t.TempDir(), "--set=cohort_size=200")...); chosen.Cohort.Size != 200 {
		t.Errorf("result=%+v, expected the operator's cohort_size=200", chosen)
	}
	result := runForJSON[initResult](t, append(arguments, "--reachable-share=75%")...)
	genesis, err := node.LoadGenesis(result.GenesisPath)
	if err != nil {
		t.Fatal(err)
	}
	sizing, err := authority.LoadSizing(authority.GetSizingPath(result.GenesisPath), genesis.NetworkID())
	if err != nil || result.Cohort.SeatLiarShare < 0.2499 || genesis.Parameters.CohortSize < 400 || sizing.LiarShare != 0.2 || sizing.ReachableShare != 0.75 {
		t.Errorf("result=%+v, sizing=%+v, err=%v, expected cohorts for liars on 25%% of the seats", result, sizing, err)
	}
	if _, err := authority.LoadSizing(result.SizingPath, record.NetworkID{1}); err == nil {
		t.Error("the sizing was accepted for another network")
	}
}

func TestPrivateNetworkNeedsNoReachableShare(t *testing.T) {
	for _, flag := range []string{describeAuthority(t, "10.0.0.1:7400"), "--authority-count=1"} {
		result := runForJSON[initResult](t, "init", "--dir", t.TempDir(), flag)
		if sizing, err := authority.LoadSizing(authority.GetSizingPath(result.GenesisPath), record.NetworkID{}); sizing != nil || err != nil {
			t.Errorf("flag=%s: sizing=%+v, err=%v, expected no file", flag, sizing, err)
		}
	}
}

func TestStatusShowsTheReachableShare(t *testing.T) {
	var text TextBuilder
	formatReachability(&text, &authority.Reachability{AssumedShare: 0.9, MeasuredShare: 0.5, Warning: "too few"})
	for _, expected := range []string{"50% of the hosts", "90% of the honest", "too few"} {
		if !strings.Contains(text.buffer.String(), expected) {
			t.Errorf("text=%q, expected %q", text.buffer.String(), expected)
		}
	}
}
