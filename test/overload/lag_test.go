package overload

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/node"
	"example.com/cohortnet/internal/node/write/provider"
	"example.com/cohortnet/internal/testing/knownissue"
	"example.com/cohortnet/internal/testing/long"
	"example.com/cohortnet/internal/testing/netem"
)

// The member downloads a state and then batches, while lookups fill the uplinks of all other members.
// In some runs it is still behind at the timeout.
func TestMemberCatchesUpDuringReadOverload(t *testing.T) {
	long.Require(t)
	t.Parallel()
	const largeRecordCount, seekerCount, lookupRate = 30, 100, 60
	const outageDuration, loadLead, catchUpTimeout = 25 * time.Second, 5 * time.Second, 15 * time.Second
	large := provider.Advertisement{Addresses: []string{"/ip4/127.0.0.1/tcp/4000"}}
	for index := range record.MaxTagCount {
		large.Tags = append(large.Tags, fmt.Sprint(strings.Repeat("x", record.MaxTagLength-2), index))
	}
	synctest.Test(t, func(t *testing.T) {
		link := netem.AccessLink{UplinkBitsPerSecond: 1e6}
		var conns []*netem.Conn
		n := startLoadedNetwork(t, 1, link, func(config *node.Config) { conns = append(conns, config.Conn.(*netem.Conn)) })
		for range largeRecordCount {
			if _, err := n.addLinkedPeer(node.ModeProvide, netem.AccessLink{}, nil).Advertise(t.Context(), "large", large); err != nil {
				t.Fatal(err)
			}
		}
		seekers := make([]*node.Peer, seekerCount)
		for index := range seekers {
			seekers[index] = n.addLinkedPeer(node.ModeSeek, netem.AccessLink{}, func(config *node.Config) { config.Lookup.DisablePinCache = true })
		}
		conns[0].SetAccessLink(netem.AccessLink{UplinkBitsPerSecond: 1, DownlinkBitsPerSecond: 1})
		time.Sleep(outageDuration - loadLead)
		n.offerLookups(seekers, lookupRate, loadLead)
		conns[0].SetAccessLink(link)
		n.offerLookups(seekers, lookupRate, catchUpTimeout)
		var failure error
		if age, limit := n.Peers[0].Status().Cohorts.CertificateAge, epoch.MaxSnapshotAge*time.Millisecond; age > limit {
			failure = fmt.Errorf("certificateAge=%v, expected at most %v", age, limit)
		}
		knownissue.Report(t, "N50", failure)
	})
}
