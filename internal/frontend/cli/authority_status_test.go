package cli

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"example.com/cohortnet/internal/authority"
	"example.com/cohortnet/internal/node"
	"example.com/cohortnet/internal/testing/testnet"
)

func TestAuthorityStatusFailsWhileCohortsAreStalled(t *testing.T) {
	t.Parallel()
	created := runForJSON[initResult](t, "init", "--dir", t.TempDir(), "--authority-count=1", "--set=cohort_size=4", "--set=cohort_count=2", "--reachable-share=95%")
	directory := created.AuthorityDirectories[0]
	genesis, err := node.LoadGenesis(created.GenesisPath)
	if err != nil {
		t.Fatal(err)
	}
	addresses, err := authority.FindLoopbackAddresses(1)
	if err != nil {
		t.Fatal(err)
	}
	metricsAddress := addresses[0].Consensus.String()
	running := startCommand(t, "authority", "--genesis", created.GenesisPath, "--dir", directory, "--metrics-listen", metricsAddress)
	defer running.interrupt()
	var peers []*node.Peer
	for range 4 {
		peer, err := node.New(node.Config{Genesis: genesis, Directory: t.TempDir(), ListenAddress: "127.0.0.1:0", DisablePortMapping: true})
		if err != nil {
			t.Fatal(err)
		}
		defer func() { _ = peer.Close() }()
		peers = append(peers, peer)
	}
	waitForCohorts := func(description string, matches func(authority.Cohort) bool) {
		testnet.WaitUntil(t, testnet.Timeout, description, func() bool {
			overview, err := authority.LoadOverview(directory)
			return err == nil && len(overview.Cohorts) == 2 && matches(overview.Cohorts[0]) && matches(overview.Cohorts[1])
		})
	}
	waitForCohorts("complete lookups", func(c authority.Cohort) bool { return c.Status == "complete" })
	startCommand(t, "authority", "status", "--dir", directory).requireExit(exitSuccess, "CERTIFICATE AGE", "1 of 4 seats", "95% of the honest")

	for _, peer := range peers[:2] {
		_ = peer.Close()
	}
	waitForCohorts("stalled cohorts", func(c authority.Cohort) bool { return c.IsStalled })
	startCommand(t, "authority", "status", "--dir", directory).requireExit(exitFailure, "2 of 2 cohorts")
	for _, test := range [][2]string{
		{"/healthz", "2 of 2 cohorts"}, {"/metrics", `cohortnet_authority_cohort_stalled{cohort="1"} 1`}, {"/metrics", `cohortnet_authority_cohort_spare_votes{cohort="1"}`},
	} {
		path, expected := test[0], test[1]
		response, err := http.Get("http://" + metricsAddress + path)
		if err != nil {
			t.Fatal(err)
		}
		body, err := io.ReadAll(response.Body)
		if response.Body.Close() != nil || err != nil || !strings.Contains(string(body), expected) || (response.StatusCode == http.StatusOK) != (path == "/metrics") {
			t.Errorf("%s: status=%d, body=%s, err=%v, expected %q", path, response.StatusCode, body, err, expected)
		}
	}
}
