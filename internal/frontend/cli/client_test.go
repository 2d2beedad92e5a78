package cli

import (
	"math"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cohortnet/internal/frontend/api"
	"example.com/cohortnet/internal/node/read/proof"
	"example.com/cohortnet/internal/testing/testnet"
)

func TestRegistrationLifecycleThroughANode(t *testing.T) {
	t.Parallel()
	genesis, directory := "--genesis="+testnet.Start(t, testnet.Options{}).GenesisPath(), t.TempDir()
	node, apiFlag := startNode(t, genesis, directory)
	watch := startCommand(t, "watch", "workers", genesis)

	receiptPath := filepath.Join(t.TempDir(), "receipt.json")
	id := runForJSON[api.Confirmation](t, "advertise", "workers", apiFlag, "--tag=a,\u202eb", "--lease=1m", "--receipt", receiptPath).ProviderID
	startCommand(t, "verify", receiptPath, genesis).requireExit(exitSuccess, "valid receipt", id)
	startCommand(t, "watch", "workers", apiFlag, "--until=1").requireExit(exitSuccess, id, `a,\u202eb`)
	startCommand(t, "watch", "workers", apiFlag, "--until=2", "--timeout=100ms").requireExit(exitFailure, "--until=2")
	startCommand(t, "advertise", "workers", genesis, "--dir", directory).requireExit(exitFailure, "--api URL")
	watch.waitForOutput(id)

	node.interrupt()
	node.requireExit(exitSuccess, "node stopped")
	_, apiFlag = startNode(t, genesis, directory)
	startCommand(t, "status", apiFlag).requireExit(exitSuccess, id, "workers")
	testnet.WaitUntil(t, testnet.Timeout, "all checks pass", func() bool {
		doctor := startCommand(t, "doctor", apiFlag)
		return doctor.waitForExit() == exitSuccess && strings.Count(doctor.stdout.String(), "passed") == 11
	})

	startCommand(t, "withdraw", "workers", apiFlag, "--receipt", receiptPath).requireExit(exitSuccess, "saved")
	startCommand(t, "verify", receiptPath, genesis).requireExit(exitSuccess, "withdrawal")
	testnet.WaitUntil(t, time.Minute, "the provider has left the event stream and the local replica within its lease", func() bool {
		return strings.Contains(watch.stdout.String(), "removed") && len(runForJSON[api.Result](t, "sample", "workers", apiFlag).Providers) == 0
	})
}

func TestQuorumSelection(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{})
	genesis, providers := "--genesis="+network.GenesisPath(), network.AddProviders("voters", 10)
	directory := t.TempDir()
	getPath := func(name string) string { return filepath.Join(directory, name) }

	issuer := runForText(t, "issuer", "create", getPath("issuer.key"))
	endorsed := runForJSON[api.Confirmation](t, "advertise", "voters", genesis, "--dir", getPath("data")).ProviderID
	endorsement := runForText(t, "issuer", "endorse", endorsed, genesis, "--key", getPath("issuer.key"))
	runForText(t, "advertise", "voters", genesis, "--dir", getPath("data"), "--endorsement="+endorsement)
	testnet.WaitUntil(t, testnet.Timeout, "only the endorsed provider is sampled", func() bool {
		found := runForJSON[api.Result](t, "sample", "voters", genesis, "--issuer", issuer).Providers
		return len(found) == 1 && found[0].ProviderID == endorsed
	})

	startCommand(t, "issuer", "endorse", endorsed, genesis, "--key", getPath("issuer.key"), "--operator", strings.Repeat("x", 33)).requireExit(exitUsage, "expected 1 to 32")
	named := runForText(t, "issuer", "endorse", endorsed, genesis, "--key", getPath("issuer.key"), "--operator", "Example Org")
	runForText(t, "advertise", "named", genesis, "--dir", getPath("data"), "--endorsement="+named, "--address=/ip4/192.0.2.1/udp/1")
	testnet.WaitUntil(t, testnet.Timeout, "the provider with an operator name is sampled", func() bool {
		found := runForJSON[api.Result](t, "sample", "named", genesis, "--issuer", issuer).Providers
		return len(found) == 1 && found[0].Reachable && strings.HasSuffix(string(found[0].SignedBytes), "Example Org")
	})

	startCommand(t, "sample", "voters ", genesis, "--tag=even,odd").requireExit(exitSuccess, "trailing whitespace", "contains a comma")
	startCommand(t, "topic", "voters", genesis).requireExit(exitSuccess, "11 providers in 1 shard")
	startCommand(t, "list", "voters", genesis, "--exclude-tag=odd").requireExit(exitSuccess, "complete: 6 of 11")
	startCommand(t, "list", "voters", genesis, "--id", endorsed).requireExit(exitSuccess, "complete: 1 of 11", endorsed)
	startCommand(t, "sample", "voters", genesis, "--tag=even", "--min-capacity=6", "--exclude-id", providers[8].FormatID(), "--proof", getPath("sample")).
		requireExit(exitSuccess, "complete: 1 of 11", providers[6].FormatID(), "smaller than --count=50")
	sample := runForJSON[api.Verification](t, "verify", getPath("sample"), genesis)
	if sample.Committed || !strings.Contains(sample.Meaning, "the seeker chose the seed") {
		t.Errorf("a live sample verifies as %+v", sample)
	}
	startCommand(t, "verify", getPath("sample"), genesis, "--digest", sample.Digest, "--seed", sample.Seed).requireExit(exitFailure, "requires a draw")
	writeTestFile(t, getPath("altered"), strings.ReplaceAll(readTestFile(t, getPath("sample")), providers[6].FormatID(), endorsed))
	startCommand(t, "verify", getPath("altered"), genesis).requireExit(exitFailure, "providers[0]")

	digest := runForJSON[proof.Document](t, "snapshot", "voters", genesis, "--count=4", "--output", getPath("snapshot")).Digest
	draw := runForJSON[api.Verification](t, "draw", getPath("snapshot"), genesis, "--seed=beacon", "--proof", getPath("draw"))
	verified := runForJSON[api.Verification](t, "verify", getPath("draw"), genesis, "--digest", digest, "--seed=beacon")
	if !verified.Committed || len(draw.Providers) != 4 || !slices.Equal(verified.Providers, draw.Providers) {
		t.Errorf("draw=%+v verifies as %+v", draw, verified)
	}
	startCommand(t, "verify", getPath("draw"), genesis).requireExit(exitSuccess, "past snapshot", "could have chosen")
	for _, mismatch := range []string{"--seed=other", "--seed=", "--digest=" + sample.Digest, "--digest="} {
		startCommand(t, "verify", getPath("draw"), genesis, mismatch).requireExit(exitFailure, "expected")
	}

	startCommand(t, "snapshot", "voters", genesis, "--count=50", "--output", getPath("oversized")).requireExit(exitSuccess)
	startCommand(t, "draw", getPath("oversized"), genesis, "--seed=1", "--proof", getPath("short")).requireExit(exitSuccess, "Shortfall:", "of the 50 providers")
	if short := runForJSON[api.Verification](t, "verify", getPath("short"), genesis); short.Shortfall != 50-len(short.Providers) || verified.Shortfall != 0 {
		t.Errorf("shortfall=%d with %d of 50 providers, and %d with all", short.Shortfall, len(short.Providers), verified.Shortfall)
	}

	startCommand(t, "issuer", "create", getPath("issuer.key")).requireExit(exitFailure, "exists")
	startCommand(t, "snapshot", "voters", genesis, "--output", getPath("snapshot")).requireExit(exitFailure, "exists")
	startCommand(t, "draw", getPath("snapshot"), genesis, "--seed=1", "--proof", getPath("snapshot")).requireExit(exitUsage, "overwrite")
}

func TestExitCodesWithoutAQuorum(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{})
	genesis := "--genesis=" + network.GenesisPath()
	network.AddProviders("workers", 1)
	for _, member := range network.Peers[:3] {
		if err := member.Close(); err != nil {
			t.Fatal(err)
		}
	}
	testnet.WaitUntil(t, testnet.Timeout, "a partial sample that names its fault", func() bool {
		sample := startCommand(t, "sample", "workers", genesis, "--allow-partial")
		return sample.waitForExit() == exitPartial && strings.Contains(sample.stderr.String(), "shard * is stale")
	})
	doctor := startCommand(t, "doctor", genesis)
	startCommand(t, "sample", "workers", genesis, "--json").requireExit(exitRefused, `{"status":"refused"`)
	doctor.requireExit(exitFailure, "2 of 2 have no fresh", "Fix:", "skipped")
}

func TestUsageErrorsNameTheValue(t *testing.T) {
	for commandLine, expected := range map[string]string{
		"unknown":                        `"unknown"`,
		"sample":                         "TOPIC",
		"sample \x1b[2J":                 `\x1b`,
		"sample a --count many":          `"many"`,
		"sample a --api x --genesis y":   "genesis",
		"sample a --api localhost:7480":  "expected a URL",
		"sample a --genesis absent.json": "absent.json",
		"sample a --exclude-id nobody":   "peer ID",
		"list a --id=":                   "not empty",
		"sample a --resume=":             "not empty",
		"sample a --proof=":              "not empty",
		"withdraw a --receipt=":          "not empty",
		"withdraw a --genesis y --dir=":  "not empty",
		"advertise a --renew":            "requires --genesis",
		"advertise a --endorsement x":    "base64",
		"node --listen :1 --listen :2":   "given twice",
		"authority keygen --address 127.0.0.1:1 --address 127.0.0.1:2": "given twice",
		"risk":                      "subcommand",
		"risk quorum --size 0":      "size=0",
		"risk quorum --max-risk 20": "20%",
		"node":                      "genesis",
	} {
		startCommand(t, strings.Fields(commandLine)...).requireExit(exitUsage, expected)
	}
}

func TestRiskAcceptsEveryFractionSyntax(t *testing.T) {
	for _, share := range []string{"0.2", "1/5", "20%", "2e-1"} {
		startCommand(t, "risk", "quorum", "--size=50", "--attacker-share", share).requireExit(exitSuccess, "17 or more", "0.0144")
	}
}

func TestRiskFollowsTheReachableHosts(t *testing.T) {
	// 10 liars and 45 of the 90 honest hosts are reachable.
	small := runForJSON[rosterRisk](t, "risk", "cohort", "--size=160", "--host-count=100", "--liar-share=10%", "--reachable-share=50%")
	if small.Size != 55 || math.Abs(small.SeatLiarShare-10.0/55) > 1e-9 {
		t.Errorf("risk=%+v, expected 10 liars in 55 seats", small)
	}
	initialized := runForJSON[initResult](t, "init", "--dir", t.TempDir(), "--liar-share=10%", "--reachable-share=4/9")
	if initialized.Cohort.Size != 160 {
		t.Errorf("cohort=%+v, expected the size for 20%% liars", initialized.Cohort)
	}
	startCommand(t, "init", "--dir", t.TempDir(), "--reachable-share=30%").requireExit(exitUsage, "45.5% of the seats")
	startCommand(t, "init", "--dir", t.TempDir(), "--name=net ").requireExit(exitUsage, "trailing whitespace")
}

func TestAPartialPageMakesTheListingPartial(t *testing.T) {
	listing := &api.Result{Topic: api.Topic{Status: api.StatusComplete}, NextCursor: "1"}
	partial := api.Topic{Status: api.StatusPartial, Faults: []api.Fault{{Prefix: "2"}}}
	for _, topic := range []api.Topic{partial, partial, listing.Topic} {
		appendPage(listing, &api.Result{Topic: topic, Providers: make([]api.Provider, 2)})
	}
	if listing.Status != api.StatusPartial || len(listing.Faults) != 1 || len(listing.Providers) != 6 || listing.NextCursor != "" {
		t.Errorf("listing=%+v", listing)
	}
}
