package fence

import (
	"errors"
	"testing"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/protocol/cohort/local"
	"example.com/cohortnet/internal/testing/fixture"
	"example.com/cohortnet/internal/testing/testnet/callnet"
)

const (
	startsAt       = 1_000_000
	endsAt         = startsAt + 300_000
	headerLifetime = 3_600_000
	// Two cohorts of 10 have b = 6, a fence of 12 and extensions of 15.
	cohortSize = 10
	peerCount  = 2 * cohortSize
)

// testNetwork gives each peer its own copy of the directory, so that some can miss a header.
type testNetwork struct {
	*callnet.Network
	identities  []fixture.Peer
	directories []*fixture.Directory
	agents      []*Agent
	disks       []Promises
	diskError   error
	info        *epoch.CohortInfo
	isLiar      func(index int) bool // a liar signs every statement
}

func newTestNetwork() *testNetwork {
	n := &testNetwork{identities: fixture.NewPeers(peerCount), agents: make([]*Agent, peerCount), disks: make([]Promises, peerCount)}
	for index := range peerCount {
		directory := fixture.NewDirectory()
		directory.EpochDuration = endsAt - startsAt
		n.directories = append(n.directories, directory)
		n.info = &n.addHeader(index, startsAt).Cohorts[0]
	}
	n.Network = callnet.New(n.directories[0], n.identities, startsAt)
	n.HandleRequest = n.handleRequest
	n.AdvancePeer = func(index int) { n.agents[index].MaintainExtension(n.info) }
	for index := range peerCount {
		n.restartPeer(index, n.directories[index])
	}
	return n
}

func (n *testNetwork) addHeader(index int, activatesAt int64) *epoch.Header {
	return n.directories[index].AddGeneration(activatesAt, activatesAt+headerLifetime, nil, n.identities[:cohortSize], n.identities[cohortSize:])
}

func (n *testNetwork) restartPeer(index int, directory local.Directory) {
	n.Peers[index].Directory = directory
	n.Peers[index].StartedAt = n.Now
	n.agents[index] = NewAgent(n.Peers[index], n.disks[index], func(promises Promises) error {
		if n.diskError == nil {
			n.disks[index] = promises
		}
		return n.diskError
	})
}

func (n *testNetwork) handleRequest(index int, request *message.HostRequest) *message.HostResponse {
	switch {
	case request.Aggregate != nil:
		return &message.HostResponse{Aggregate: n.agents[index].ServeAggregate(*request.Aggregate)}
	case n.isLiar != nil && n.isLiar(index):
		digest := request.Witness.ComputeDigest(n.Peers[index].Network)
		return &message.HostResponse{Signature: new(n.Peers[index].SeatKey.Sign(digest[:]))}
	}
	return &message.HostResponse{Signature: n.agents[index].SignStatement(*request.Witness)}
}

// collectFence lets the peer at index request a fence every second, and returns it or nil after timeout.
func (n *testNetwork) collectFence(index int, timeout int64) (fence []byte) {
	for deadline := n.Now + timeout; fence == nil && n.Now < deadline; n.RunUntil(n.Now + 1_000) {
		fence = n.agents[index].RequestFence(n.info.Term)
	}
	return fence
}

func (n *testNetwork) requireFenceTime(t *testing.T, fence []byte, expected int64) {
	t.Helper()
	if fencedAt, err := n.agents[1].VerifyFence(n.info.Term, fence); err != nil || fencedAt != expected {
		t.Fatalf("fencedAt=E%+d, error=%v; expected E%+d", fencedAt-endsAt, err, expected-endsAt)
	}
	for index, agent := range n.agents {
		if agent.IsExtended(n.info, expected-epoch.FenceMargin+1) {
			t.Fatalf("peer=%d may sign a checkpoint after the fence", index)
		}
	}
}

func TestFenceAndExtensionShareAnHonestWitness(t *testing.T) {
	for size := 1; size <= epoch.MaxCohortSize; size++ {
		for cohortCount := 1; cohortCount <= epoch.MaxWitnessCohortCount; cohortCount++ {
			seatCount, faultLimit := cohortCount*size, cohortCount*certificate.ComputeFaultLimit(size)
			fenceSize, extensionSize := computeFenceSize(seatCount), computeExtensionSize(seatCount, faultLimit)
			if fenceSize+extensionSize-seatCount <= faultLimit || extensionSize > seatCount || fenceSize > seatCount-faultLimit {
				t.Fatalf("seatCount=%d, faultLimit=%d: fenceSize=%d, extensionSize=%d", seatCount, faultLimit, fenceSize, extensionSize)
			}
		}
	}
}

func TestPunctualHeaderCausesNoTrafficAndPermitsTheEarliestFence(t *testing.T) {
	n := newTestNetwork()
	for index := range peerCount {
		n.addHeader(index, endsAt)
	}
	n.RunUntil(endsAt - 3_000)
	if n.collectFence(0, 3_000) != nil || n.SentBytes[0] > 0 {
		t.Fatalf("sentBytes=%d before the term ended, expected none and no fence", n.SentBytes[0])
	}
	n.IsBlocked = func(_, recipient int, _ *message.HostRequest) bool { return recipient%cohortSize >= 6 }
	n.requireFenceTime(t, n.collectFence(0, 30_000), endsAt+epoch.FenceMargin)
}

func TestExtensionsContinueUntilALateHeaderActivates(t *testing.T) {
	n := newTestNetwork()
	n.IsBlocked = func(_, recipient int, _ *message.HostRequest) bool { return recipient%4 == 3 }
	const activatesAt = endsAt + 115_000
	for n.RunUntil(endsAt); n.Now < activatesAt; n.RunUntil(n.Now + 1_000) {
		if !n.agents[0].IsExtended(n.info, n.Now+epoch.ExtensionInterval) {
			t.Fatalf("extension has less than one interval left at E%+d", n.Now-endsAt)
		}
	}
	for index := range peerCount {
		n.addHeader(index, activatesAt)
	}
	const lastExtensionDate = endsAt + 110_000
	n.requireFenceTime(t, n.collectFence(0, 15_000), lastExtensionDate+epoch.ExtensionLifetime+epoch.FenceMargin)
}

// Both sides of a partition reach all b liars. Only the informed side knows the next header.
func TestPartitionYieldsAFenceOrAnExtensionButNeverBoth(t *testing.T) {
	for informedCount, expectsFence := range map[int]bool{5: false, 6: true} {
		n := newTestNetwork()
		n.isLiar = func(index int) bool { return index%cohortSize >= 7 }
		n.IsBlocked = func(sender, recipient int, _ *message.HostRequest) bool {
			return !n.isLiar(recipient) && !n.isLiar(sender) && (sender < informedCount) != (recipient < informedCount)
		}
		for index := range informedCount {
			n.addHeader(index, endsAt)
		}
		n.RunUntil(endsAt)
		hasFence := n.collectFence(0, 40_000) != nil
		if isExtended := n.agents[cohortSize].IsExtended(n.info, endsAt+1); hasFence != expectsFence || isExtended == hasFence {
			t.Errorf("informedCount=%d: hasFence=%t, isExtended=%t", informedCount, hasFence, isExtended)
		}
	}
}

func TestRestartedWitnessKeepsItsPromiseAndAssumesItsExtensions(t *testing.T) {
	n := newTestNetwork()
	n.AdvancePeer = func(int) {}
	n.addHeader(0, endsAt)
	n.RunUntil(endsAt)
	earliestFence := epoch.WitnessStatement{Term: n.info.Term, IsFence: true}
	extension := epoch.WitnessStatement{Term: n.info.Term, Sequence: n.info.Term.CountExtensions(n.Now)}

	n.diskError = errors.New("disk is full")
	if n.agents[0].SignStatement(earliestFence) != nil {
		t.Fatal("witness signed a fence that it could not store")
	}
	n.diskError = nil
	if n.agents[0].SignStatement(earliestFence) == nil || n.agents[1].SignStatement(earliestFence) != nil {
		t.Fatal("expected a fence signature exactly from the witness that knows the next header")
	}
	n.restartPeer(0, n.directories[2]) // the header cache is lost
	if n.agents[0].SignStatement(extension) != nil || n.agents[1].SignStatement(extension) == nil {
		t.Fatal("expected an extension exactly from the witness without a promise")
	}
	n.addHeader(1, endsAt)
	for range 2 {
		if n.agents[1].SignStatement(earliestFence) != nil {
			t.Fatal("witness denied its own extension")
		}
		n.restartPeer(1, n.directories[1])
	}
}

func TestWitnessWithLostPromisesExtendsOnlyLaterTerms(t *testing.T) {
	n := newTestNetwork()
	n.AdvancePeer = func(int) {}
	isExtensionSigned := func(term epoch.Term) bool {
		return n.agents[0].SignStatement(epoch.WitnessStatement{Term: term, Sequence: term.CountExtensions(n.Now)}) != nil
	}
	n.RunUntil(endsAt - 10_000)
	n.restartPeer(0, n.directories[0])
	n.agents[0].ReportLostPromises()
	if isExtensionSigned(n.info.Term) {
		t.Fatal("witness extended a term that it may have fenced")
	}

	laterTerm := n.addHeader(0, endsAt).Cohorts[0].Term
	n.RunUntil(laterTerm.EndsAt)
	if !isExtensionSigned(laterTerm) {
		t.Fatal("witness refused to extend a term that began after its start")
	}

	n.addHeader(0, n.Now)
	if n.agents[0].SignStatement(epoch.WitnessStatement{Term: laterTerm, IsFence: true, Sequence: laterTerm.CountExtensions(n.Now)}) == nil {
		t.Fatal("witness refused to fence a term that has ended")
	}
	n.restartPeer(0, n.directories[1]) // It has only the first header.
	if isExtensionSigned(n.info.Term) {
		t.Fatal("witness extended a term that it may have fenced, after it replaced the unreadable promises")
	}
}

func TestVerifyFenceRejectsEveryAlteration(t *testing.T) {
	n := newTestNetwork()
	n.RunUntil(endsAt)
	extension := n.agents[0].extensions[n.info.Term].next.attestation
	for index := range peerCount {
		n.addHeader(index, endsAt)
	}
	encoded := n.collectFence(0, 10_000)
	for name, alter := range map[string]func(*epoch.Attestation){
		"earlier sequence": func(a *epoch.Attestation) { a.Statement.Sequence-- },
		"other term":       func(a *epoch.Attestation) { a.Statement.Term.EndsAt-- },
		"missing cohort":   func(a *epoch.Attestation) { a.Aggregates = a.Aggregates[:1] },
		"empty aggregate":  func(a *epoch.Attestation) { a.Aggregates[0] = certificate.Multisignature{} },
		"repeated cohort":  func(a *epoch.Attestation) { a.Aggregates[0] = a.Aggregates[1] },
		"extension":        func(a *epoch.Attestation) { *a = extension },
	} {
		var fence epoch.Attestation
		if err := codec.Decode(encoded, &fence); err != nil {
			t.Fatal(err)
		}
		alter(&fence)
		if _, err := n.agents[1].VerifyFence(n.info.Term, codec.Encode(&fence)); err == nil {
			t.Errorf("alteration=%q was accepted", name)
		}
	}
}

func TestEvictedPromisesRemainBinding(t *testing.T) {
	var promises Promises
	for index := range int64(2 * maxPromiseCount) {
		promises = promises.add(epoch.Term{EndsAt: 1 + index})
	}
	if len(promises.Terms) != maxPromiseCount || !promises.contains(epoch.Term{EndsAt: 1}) || promises.contains(epoch.Term{EndsAt: 1 + 2*maxPromiseCount}) {
		t.Fatalf("floor=%d, termCount=%d", promises.Floor, len(promises.Terms))
	}
}

func TestMembersShareTheCollectionsOfAnExtension(t *testing.T) {
	n := newTestNetwork()
	collectors := map[int]bool{}
	n.IsBlocked = func(sender, _ int, request *message.HostRequest) bool {
		if request.Witness != nil {
			collectors[sender] = true
		}
		return false
	}
	n.RunUntil(n.info.Term.GetExtensionDate(2) - 1)
	const maxCollectorCount = 2 * 3
	if isExtended := n.agents[0].IsExtended(n.info, endsAt+1); !isExtended || len(collectors) > maxCollectorCount {
		t.Errorf("isExtended=%t, collectorCount=%d, expected an extension from at most %d", isExtended, len(collectors), maxCollectorCount)
	}
}

func TestEarliestFenceIsCollectedAfterTheLaterOne(t *testing.T) {
	n := newTestNetwork()
	for index := range peerCount {
		n.addHeader(index, endsAt)
	}
	n.RunUntil(endsAt)
	n.IsBlocked = func(_, _ int, request *message.HostRequest) bool {
		return request.Witness != nil && request.Witness.Sequence == 0
	}
	if fencedAt, err := n.agents[1].VerifyFence(n.info.Term, n.collectFence(0, 15_000)); err != nil || fencedAt <= endsAt+epoch.FenceMargin {
		t.Fatalf("fencedAt=E%+d, error=%v; expected the later fence", fencedAt-endsAt, err)
	}
	n.IsBlocked = nil
	for range 15 {
		n.collectFence(0, 1_000)
	}
	n.requireFenceTime(t, n.collectFence(0, 1_000), endsAt+epoch.FenceMargin)
}
