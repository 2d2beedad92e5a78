package cli

import (
	"os"
	"path/filepath"
	"testing"

	"example.com/cohortnet/internal/testing/testnet"
)

func TestLeadingZerosAreDecimal(t *testing.T) {
	for _, flag := range []string{"--size=050", "--size=0_50"} {
		if padded, plain := runForText(t, "risk", "quorum", flag), runForText(t, "risk", "quorum", "--size=50"); padded != plain {
			t.Errorf("%s prints %q, expected %q", flag, padded, plain)
		}
	}
}

func TestPathsAndTokensAreNotMisread(t *testing.T) {
	directory := t.TempDir()
	genesis := "--genesis=" + testnet.New(t, testnet.Options{PeerCount: 1}).GenesisPath()
	keyPath := writeTestFile(t, filepath.Join(directory, "issuer.key"), "secret")
	for _, arguments := range [][]string{{"sample", "a", genesis, "--proof", keyPath}, {"advertise", "a", genesis, "--dir", t.TempDir(), "--receipt", keyPath}} {
		startCommand(t, arguments...).requireExit(exitUsage, "overwrite")
	}
	for _, path := range []string{"~/data", directory + "/$USER/data", "%h/data", "$(pwd)/data", "~/../data", "data ", " " + directory} {
		startCommand(t, "node", "--check", genesis, "--dir="+path).requireExit(exitUsage, "not expanded")
	}
	existing := filepath.Join(t.TempDir(), "$USER")
	if err := os.Mkdir(existing, 0o700); err != nil {
		t.Fatal(err)
	}
	startCommand(t, "node", "--check", genesis, "--dir="+existing+"/data").requireExit(exitSuccess)

	startCommand(t, "withdraw", "a", genesis, "--dir", filepath.Join(directory, "mistyped")).requireExit(exitUsage, "no provider key")
	if entries, err := os.ReadDir(directory); err != nil || len(entries) != 1 || readTestFile(t, keyPath) != "secret" {
		t.Errorf("entries=%v, err=%v, expected only the unchanged key file", entries, err)
	}

	t.Setenv(tokenVariable, "correct horse battery\r")
	if token, err := readToken(""); token != "correct horse battery" {
		t.Errorf("token=%q, err=%v, expected it without the carriage return", token, err)
	}
}

func TestOnlyAMalformedListenAddressPreventsARestart(t *testing.T) {
	node := []string{"node", "--mode=seek", "--genesis=" + testnet.New(t, testnet.Options{PeerCount: 1}).GenesisPath(), "--api-token-file", writeTestFile(t, filepath.Join(t.TempDir(), "token"), "0123456789abcdef")}
	startCommand(t, append(node, "--api-listen=192.0.2.77:7480")...).requireExit(exitFailure, "api-listen")
	startCommand(t, append(node, "--api-listen=192.0.2.77:7480", "--check")...).requireExit(exitUsage, "api-listen")
	startCommand(t, append(node, "--api-listen=127.0.0.1")...).requireExit(exitUsage, "api-listen")
}
