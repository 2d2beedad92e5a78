package health

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/frontend/api"
	"example.com/cohortnet/internal/node"
	"example.com/cohortnet/internal/testing/testnet"
)

// diagnosis is the only check that is expected to fail, and a part of its text.
type diagnosis struct{ checkName, text string }

// checkDiagnosis also rejects advice to open a firewall, unless it is expected.
func checkDiagnosis(t *testing.T, peer *node.Peer, expected diagnosis) error {
	report, err := api.NewLocal(peer).RunChecks(t.Context())
	if err != nil {
		return err
	}
	failed := slices.DeleteFunc(report.Checks, func(check api.Check) bool { return check.Outcome != api.OutcomeFailed })
	text := fmt.Sprint(failed)
	if len(failed) != 1 || failed[0].Name != expected.checkName || !strings.Contains(text, expected.text) ||
		strings.Contains(text, "outbound UDP") != strings.Contains(expected.text, "outbound UDP") {
		return fmt.Errorf("failed checks=%s, expected %+v", text, expected)
	}
	return nil
}

func TestDoctorNamesNetworkAndHostFaults(t *testing.T) {
	for expected, inject := range map[diagnosis]func(*network){
		{"authorities", "only 0 of 1 answer"}: func(n *network) { n.SetAuthoritiesDown(true) },
		{"disk", "no space left"}:             func(n *network) { n.getDisk(0).SetFull(true) },
		{"clock", "NTP"}:                      func(n *network) { n.setClockOffset(0, 45*time.Second) },
		{"cohorts", "not on this host"}: func(n *network) {
			n.StopPeer(4)
			n.StopPeer(5)
		},
		{"reachability", "--public-address"}: func(n *network) {
			n.GetConfig(0).PublicAddress = netip.MustParseAddrPort("127.0.0.9:1")
			n.RestartPeer(0)
		},
		{"version", "upgrade cohortnet"}: func(n *network) {
			header := *n.Peers[0].Resolver().GetLatestHeader()
			header.Generation++
			header.ProtocolVersion = 99
			header.ActivatesAt = time.Now().Add(time.Minute).UnixMilli()
			_, err := n.Peers[0].Resolver().AddHeader(n.ServeHeader(&header, nil))
			requireNoError(n.t, err)
		},
	} {
		t.Run(expected.checkName, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				n := startNetwork(t)
				inject(n)
				time.Sleep(maxReportDelay)
				requireNoError(t, checkDiagnosis(t, n.Peers[0], expected))
			})
		})
	}
}

func TestDoctorNamesTooFewFirstNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t)
		time.Sleep(maxReportDelay)
		requireNoError(t, checkDiagnosis(t, n.Peers[0], diagnosis{"bootstrap", "min_roster_size"}))
	})
}

// These faults need the ledger of a real authority.
func TestDoctorNamesAdmissionFaults(t *testing.T) {
	t.Parallel()
	n := testnet.Start(t, testnet.Options{PeerCount: cohortSize, Parameters: func(p *epoch.Parameters) {
		p.CohortSize = cohortSize
		p.MaxKeysPerAddress = cohortSize
	}})
	misspelled := *n.Genesis
	misspelled.Name += " "
	requireNoError(t, misspelled.Finalize())
	for expected, peer := range map[diagnosis]*node.Peer{
		{"ticket", "max_keys_per_address"}: n.AddPeer(nil),
		{"identity", "same identity key"}:  n.Peers[0],
		{"identity", "Stop one"}: n.AddPeer(func(config *node.Config) {
			config.Mode = node.ModeProvide
			config.Keys.Identity = n.Peers[0].Keys().Identity
		}),
		{"authorities", "trailing whitespace"}: n.AddPeer(func(config *node.Config) { config.Genesis = &misspelled }),
	} {
		t.Run(expected.text, func(t *testing.T) {
			_ = n.Peers[0].CheckAdmission(t.Context()) // replaces the wait for its next periodic check-in
			testnet.WaitForSuccess(t, func() error { return checkDiagnosis(t, peer, expected) })
		})
	}
}
