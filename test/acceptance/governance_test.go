//go:build acceptance && unix

package acceptance

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/testing/history"
)

const (
	lookupInterval = 20 * time.Millisecond
	testLease      = 30 * time.Second
)

// lookupLoad sends open-loop lookups to the nodes that are up, and checks every complete result.
type lookupLoad struct {
	t      *testing.T
	client devnet
	nodes  []*service
	// requiredIDs holds the providers that each complete result must have.
	requiredIDs                []string
	lookupCount, completeCount atomic.Int64
}

// startLoad returns a function that ends the load and requires that 99.9% of it was complete.
func (n *operatedNetwork) startLoad(firstRequiredIndex int) (finish func()) {
	load := &lookupLoad{t: n.t, client: n.devnet, nodes: n.nodes}
	for index := firstRequiredIndex; index < len(n.nodes); index++ {
		load.requiredIDs = append(load.requiredIDs, n.getNodeStatus(index).ProviderID)
	}
	ctx, cancel := context.WithCancel(n.t.Context())
	var lookups sync.WaitGroup
	lookups.Go(func() {
		for next := time.Now(); ctx.Err() == nil; next = next.Add(lookupInterval) {
			time.Sleep(time.Until(next))
			lookups.Go(load.sendLookup)
		}
	})
	return func() {
		cancel()
		lookups.Wait()
		lookupCount, completeCount := load.lookupCount.Load(), load.completeCount.Load()
		n.t.Logf("lookupCount=%d, completeCount=%d", lookupCount, completeCount)
		if 1000*completeCount < 999*lookupCount {
			n.t.Error("expected 99.9% of the lookups to be complete")
		}
	}
}

func (l *lookupLoad) sendLookup() {
	index := int(l.lookupCount.Add(1)) % len(l.nodes)
	for !l.nodes[index].inUse.TryRLock() {
		index = (index + 1) % len(l.nodes)
	}
	defer l.nodes[index].inUse.RUnlock()
	start := time.Now()
	result := l.client.sampleTopic(l.t, index)
	if result.Status != history.StatusComplete {
		l.t.Logf("%s: node %d: status=%q: %.200s", start.Format(time.TimeOnly), index, result.Status, result.Reason)
		return
	}
	l.completeCount.Add(1)
	for _, returned := range result.Providers {
		if !returned.matchesSignedBytes() || !ed25519.Verify(returned.PublicKey, returned.SignedBytes, returned.Signature) || returned.ExpiresAt.Before(start) {
			l.t.Errorf("provider=%s is forged or expired", returned.ProviderID)
		}
	}
	for _, id := range l.requiredIDs {
		if !result.hasProvider(id) {
			l.t.Errorf("%s: node %d: a complete result lacks provider=%s", start.Format(time.TimeOnly), index, id)
		}
	}
}

func (r response) hasProvider(id string) bool {
	return slices.ContainsFunc(r.Providers, func(p provider) bool { return p.ProviderID == id })
}

// buildNextRelease returns a binary that also claims the next protocol version.
func buildNextRelease(t *testing.T) string {
	sourcePath, err := filepath.Abs("../../internal/format/epoch/version.go")
	requireNoError(t, err)
	source, err := os.ReadFile(sourcePath)
	requireNoError(t, err)
	patchedPath, overlayPath := filepath.Join(t.TempDir(), "version.go"), filepath.Join(t.TempDir(), "overlay.json")
	requireNoError(t, os.WriteFile(patchedPath, regexp.MustCompile(`\tProtocolVersion +=`).ReplaceAll(source, []byte("$0 1 +")), 0o600))
	requireNoError(t, os.WriteFile(overlayPath, fmt.Appendf(nil, `{"Replace": {%q: %q}}`, sourcePath, patchedPath), 0o600))
	return buildBinary(t, "cohortnet", "-overlay", overlayPath)
}

func TestRollingUpgradeAndReconfiguration(t *testing.T) {
	t.Parallel()
	const nodeCount, oldNodeIndex = 11, 10
	nextRelease := buildNextRelease(t)
	n := launchNetwork(t, nodeCount, "cohort_size=7", "cohort_count=2", "epoch_duration_ms=40000")
	defer n.startLoad(0)()

	n.binaryPath = nextRelease
	for index := range n.authorities {
		n.restartAuthority(index)
	}
	for index := range oldNodeIndex {
		n.restartNode(index)
	}
	const nextVersion = epoch.ProtocolVersion + 1
	waitUntil(t, recoveryTimeout, "the authorities see the adoption", func() bool { return n.getAuthorityStatus(0).Versions[nextVersion] == oldNodeIndex })
	n.approve(3, "set", fmt.Sprint("protocol_version=", nextVersion))
	n.waitForWarning(oldNodeIndex, "too old")

	n.approve(3, "set", "cohort_size=13", "require_invitation=true")
	waitUntil(t, 2*recoveryTimeout, "a cohort holds every node but the old one", func() bool {
		return n.callAPI(t, 0, http.MethodPut, "probe/registration", fmt.Sprintf(`{"capacity": %d}`, time.Now().UnixMilli())).CohortSize == nodeCount-1
	})
	waitUntil(t, recoveryTimeout, "the old node has no seat", func() bool { return n.getNodeStatus(oldNodeIndex).SeatCount == 0 })
	n.waitForWarning(n.addNode(), "invalid invitation")

	for len(n.authorities) < 7 {
		index, descriptionPath := len(n.authorities), n.createAuthority()
		n.startService(n.authorities[index], n.binaryPath)
		n.approve(2*index/3+1, "add", descriptionPath)
		n.waitForAuthority(index)
	}
	n.authorities[0].stop()
	n.authorities[1].stop() // four authorities would halt here
	n.requireAdmissionByInvitation(n.authorities[4:])
	lastEpoch := n.getAuthorityStatus(6).Epoch + 1
	waitUntil(t, 2*recoveryTimeout, "five of seven authorities start an epoch", func() bool { return n.getNodeStatus(0).Epoch >= lastEpoch })
	time.Sleep(visibilityDelay)
	if status := n.getAuthorityStatus(6); len(status.Authorities) != 7 || status.ProtocolVersion != nextVersion ||
		status.Parameters["require_invitation"] != true || len(status.PendingApprovals) > 0 {
		t.Errorf("status=%+v, expected every change to be in force", status)
	}
}

func (n *operatedNetwork) waitForAuthority(index int) {
	n.t.Helper()
	waitUntil(n.t, recoveryTimeout, fmt.Sprintf("authority %d is healthy", index), func() bool {
		status := n.getAuthorityStatus(index)
		return status.RosterSize > 0 && status.Problem == ""
	})
}

func (n *operatedNetwork) restartAuthority(index int) {
	n.authorities[index].stop()
	n.startService(n.authorities[index], n.binaryPath)
	n.waitForAuthority(index)
}

// restartNode returns once the node has had the time that docs/operations.md allows for catching up.
func (n *operatedNetwork) restartNode(index int) {
	s := n.nodes[index]
	s.inUse.Lock()
	defer s.inUse.Unlock()
	s.stop()
	n.startService(s, n.binaryPath)
	time.Sleep(visibilityDelay)
}

func (n *operatedNetwork) requireAdmissionByInvitation(issuers []*service) {
	var invitation string
	for _, issuer := range issuers {
		invitation = n.requireCommand("authority", "invite", "--genesis", n.GenesisPath, "--dir", issuer.directory, "--cosign", invitation)
	}
	index := n.addNode("--invitation", invitation)
	waitUntil(n.t, recoveryTimeout, "the invited node is up", func() bool { return n.getNodeStatus(index).Epoch > 0 })
	waitUntil(n.t, recoveryTimeout, "the invited node is saved", func() bool {
		return n.callAPI(n.t, index, http.MethodPut, "probe/registration", "{}").Status == "saved"
	})
}

func TestBannedProviderLosesRecordAndSeats(t *testing.T) {
	t.Parallel()
	const nodeCount = 8
	n := launchNetwork(t, nodeCount, "cohort_size=8", "cohort_count=2", "default_lease_ms=60000", "max_lease_ms=60000")
	defer n.startLoad(1)()
	banned := n.getNodeStatus(0)
	n.approve(2, "ban", banned.ProviderID)
	waitUntil(t, recoveryTimeout, "the ban is pending", func() bool { return len(n.getAuthorityStatus(3).PendingApprovals) == 1 })
	// The provider holds a ticket for hours, and starts a whole lease just before the ban.
	if receipt := n.callAPI(t, 0, http.MethodPut, hotTopic+"/registration", `{"lease_seconds": 30, "capacity": 1}`); receipt.Status != "saved" || banned.SeatCount == 0 {
		t.Fatalf("status=%q, seatCount=%d, expected a receipt and seats while the ban lacks a quorum", receipt.Status, banned.SeatCount)
	}

	n.approve(3, "ban", banned.ProviderID)
	time.Sleep(testLease)
	requireAbsence := func() {
		for index := range nodeCount {
			if n.sampleTopic(t, index).hasProvider(banned.ProviderID) {
				t.Fatalf("node %d returned the banned provider more than one lease after the ban", index)
			}
		}
	}
	waitUntil(t, 2*recoveryTimeout, "the next epoch starts", func() bool {
		requireAbsence()
		return n.getNodeStatus(1).Epoch > banned.Epoch
	})
	n.waitForWarning(0, "banned")
	waitUntil(t, 2*recoveryTimeout, "the banned node has handed over its seats", func() bool {
		requireAbsence()
		return n.getNodeStatus(0).SeatCount == 0
	})
	if receipt := n.callAPI(t, 1, http.MethodPut, "probe/registration", "{}"); receipt.CohortSize != nodeCount-1 || n.getAuthorityStatus(0).Epoch != banned.Epoch+1 {
		t.Errorf("cohortSize=%d, expected %d after one epoch change", receipt.CohortSize, nodeCount-1)
	}

	n.approve(3, "unban", banned.ProviderID)
	waitUntil(t, 3*recoveryTimeout, "the provider is back", func() bool { return n.sampleTopic(t, 1).hasProvider(banned.ProviderID) })
}
