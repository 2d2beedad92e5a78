package cli

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/frontend/api"
	"example.com/cohortnet/internal/node/read/proof"
	"example.com/cohortnet/internal/testing/testnet"
)

func TestSamplingOptions(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{})
	genesis, directory := "--genesis="+network.GenesisPath(), t.TempDir()
	getPath := func(name string) string { return filepath.Join(directory, name) }
	issuer := runForText(t, "issuer", "create", getPath("issuer.key"))
	// The options below match the first three, of which two have the same operator.
	var ids []string
	for index, flags := range [][]string{{"a", "--tag=gpu", "--capacity=1"}, {"a", "--tag=tpu", "--capacity=9"}, {"b", "--tag=tpu", "--capacity=2"}, {"c", "--tag=cpu", "--capacity=2"}, {"d", "--tag=gpu"}} {
		arguments := []string{"advertise", "voters", genesis, "--dir", getPath(fmt.Sprint(index)), "--lease=10m", "--address=/ip4/192.0.2.1/udp/1"}
		ids = append(ids, runForJSON[api.Confirmation](t, arguments...).ProviderID)
		endorsement := runForText(t, "issuer", "endorse", ids[index], genesis, "--key", getPath("issuer.key"), "--operator", flags[0])
		runForText(t, slices.Concat(arguments, flags[1:], []string{"--endorsement=" + endorsement})...)
	}
	visibleAt := time.Now().Add(epoch.MaxSnapshotAge * time.Millisecond)
	_, apiFlag := startNode(t, genesis, getPath("node"))
	startCommand(t, "watch", "voters", apiFlag, "--issuer", issuer, "--reachable", "--any-tag=gpu", "--any-tag=tpu", "--any-tag=cpu", "--until=5").requireExit(exitSuccess)

	time.Sleep(time.Until(visibleAt)) // Until then, a complete snapshot can lack a provider.
	options := []string{"voters", "--count=1", "--reserve-count=3", "--weight-cap=4", "--max-per-operator=1", "--issuer", issuer, "--reachable", "--any-tag=gpu", "--any-tag=tpu"}
	requireSelection := func(path string) {
		t.Helper()
		verified := runForJSON[api.Verification](t, "verify", path, genesis)
		drawn := slices.Concat(verified.Providers, verified.Reserves)
		if len(verified.Providers) != 1 || len(drawn) != 2 || !slices.Contains(drawn, ids[2]) || slices.Contains(drawn, ids[0]) == slices.Contains(drawn, ids[1]) {
			t.Errorf("providers=%v, reserves=%v, expected one each of operators a and b among %v", verified.Providers, verified.Reserves, ids)
		}
		if rules := verified.Rules; rules.ReserveCount != 3 || rules.WeightCap != 4 || rules.MaxPerOperator != 1 || !rules.Filter.Reachable {
			t.Errorf("rules=%+v lack an option", rules)
		}
	}
	for index, source := range []string{genesis, apiFlag} {
		samplePath, snapshotPath, drawPath := getPath(fmt.Sprint("sample", index)), getPath(fmt.Sprint("snapshot", index)), getPath(fmt.Sprint("draw", index))
		startCommand(t, slices.Concat([]string{"sample", source, "--proof", samplePath}, options)...).requireExit(exitSuccess, "RESERVE", "fewer reserves than --reserve-count=3")
		requireSelection(samplePath)
		digest := runForJSON[proof.Document](t, slices.Concat([]string{"snapshot", source, "--output", snapshotPath}, options)...).Digest
		runForText(t, "draw", snapshotPath, genesis, "--seed=beacon", "--proof", drawPath)
		startCommand(t, "verify", drawPath, genesis, "--seed=beacon", "--digest", digest).requireExit(exitSuccess, "reserve 1: ")
		requireSelection(drawPath)

		for flag, expectedText := range map[string]string{
			"--reserve-count=-1": "reserve_count=-1", "--reserve-count=100000": "expected 0 to", "--weight-cap=0": "at least 1", "--weight-cap=-1": "weight-cap",
			"--max-per-operator=0": "at least 1", "--max-per-operator=2": "requires an issuer", "--any-tag=": "any_tag",
		} {
			startCommand(t, "sample", "voters", source, flag).requireExit(exitUsage, expectedText)
			startCommand(t, "snapshot", "voters", source, flag, "--output", getPath("unused")).requireExit(exitUsage, expectedText)
		}
	}
}
