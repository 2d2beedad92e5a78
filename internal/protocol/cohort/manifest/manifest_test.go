package manifest

import (
	"slices"
	"testing"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/cohort/local"
	"example.com/cohortnet/internal/testing/fixture"
	"example.com/cohortnet/internal/testing/testnet/callnet"
)

const (
	slotInterval  = 1_500
	startsAt      = 1_000 * slotInterval
	expiresAt     = startsAt + 3_600_000
	providerCount = 100
	// certificateDelay is the time from a slot's start until the shards' coordinators hold its certificate.
	certificateDelay = 450
)

var topic = record.TopicID{1} // rooted at cohort 0

// testNetwork runs every certifier and reporter. The shards' certificates are signed directly.
type testNetwork struct {
	*callnet.Network
	t          testing.TB
	directory  *fixture.Directory
	entries    []snapshot.Entry
	certifiers []map[epoch.CohortID]*Certifier // by peer
	cohorts    []*testCohort
	proposals  map[ballotKey]bool
}

type testCohort struct {
	id        epoch.CohortID
	members   []fixture.Peer
	state     snapshot.State
	reporters []*Reporter
}

func newTestNetwork(t testing.TB, identities []fixture.Peer) *testNetwork {
	n := &testNetwork{t: t, directory: fixture.NewDirectory(), proposals: map[ballotKey]bool{}}
	n.Network = callnet.New(n.directory, identities, startsAt)
	n.HandleRequest = n.handleRequest
	n.AdvancePeer = n.advancePeer
	for range identities {
		n.certifiers = append(n.certifiers, map[epoch.CohortID]*Certifier{})
	}
	for index := range providerCount {
		n.entries = append(n.entries, n.directory.NewEntry(index, topic, startsAt, 600_000))
	}
	return n
}

func (n *testNetwork) addGeneration(activatesAt int64, splits []epoch.ShardID, members ...[]fixture.Peer) {
	header := n.directory.AddGeneration(activatesAt, expiresAt, splits, members...)
	for index, identities := range members {
		scope := snapshot.Scope{Parameters: new(epoch.DefaultParameters()), Header: header, Index: index}
		c := &testCohort{id: header.GetCohortID(index), members: identities, state: snapshot.State{}.Merge(scope, n.entries, startsAt)}
		for seatIndex, identity := range identities {
			peerIndex := int(identity.Address.Port()) - 1
			seat := local.Seat{
				Peer: n.Peers[peerIndex], ID: c.id, Header: header, Cohort: n.directory.FindCohort(c.id), SeatIndex: seatIndex, Parameters: new(epoch.DefaultParameters()),
			}
			n.certifiers[peerIndex][c.id] = NewCertifier(seat)
			if seatIndex < epoch.CoordinatorCount {
				c.reporters = append(c.reporters, NewReporter(seat))
			}
		}
		n.cohorts = append(n.cohorts, c)
	}
}

func (n *testNetwork) handleRequest(index int, request *message.HostRequest) *message.HostResponse {
	if request.IsPing {
		return &message.HostResponse{}
	}
	var err error
	if m := request.Manifest; m == nil {
		err = n.certifiers[index][request.Report.Recipient].HandleReport(&request.Report.Proof)
	} else if err = n.certifiers[index][m.Cohort].HandleMessage(m); m.Proposal != nil {
		n.proposals[ballotKey{m.Sender, m.Timestamp}] = true
	}
	if err != nil {
		n.t.Fatalf("peer=%d rejected an honest request: %v", index, err)
	}
	return nil
}

func (n *testNetwork) getSealTime(id epoch.CohortID) int64 {
	if sealing := epoch.FindSealingHeader(id, n.directory.FindHeader); sealing != nil {
		return sealing.ActivatesAt
	}
	return local.NoDeadline
}

// getCertificateDelay returns certificateDelay, rounded up to a step of the network.
func (n *testNetwork) getCertificateDelay() int64 {
	return (certificateDelay + n.Delay - 1) / n.Delay * n.Delay
}

func (n *testNetwork) advancePeer(index int) {
	for _, c := range n.cohorts {
		timestamp := n.Now - n.getCertificateDelay()
		if index == 0 && timestamp%slotInterval == 0 && timestamp < n.getSealTime(c.id) && timestamp >= n.directory.FindHeader(c.id.Generation).ActivatesAt {
			certified := n.certifyState(c, timestamp)
			for _, reporter := range c.reporters {
				reporter.SendReports(func(shard epoch.ShardID, _ int64) *snapshot.IndexProof { return c.state.Prove(certified, shard) })
			}
		}
		if certifier := n.certifiers[index][c.id]; certifier != nil {
			certifier.Advance(n.getSealTime(c.id))
		}
	}
}

func (n *testNetwork) certifyState(c *testCohort, timestamp int64) *snapshot.Certificate {
	certified := &snapshot.Certificate{Checkpoint: snapshot.NewCheckpoint(n.directory.FindHeader(c.id.Generation), c.id.Index, timestamp, c.state.Root())}
	if certified.Checkpoint.IsVersion4 {
		certified.Checkpoint.LeafRoot = c.state.LeafRoot()
	}
	digest := certified.Checkpoint.ComputeVoteDigest(n.directory.Network, false)
	collector := certificate.NewCollector(n.directory.FindCohort(c.id).Keys, digest[:])
	for seat, member := range c.members {
		collector.Add(seat, member.SeatKey.Sign(digest[:]))
	}
	certified.Multisignature, _ = collector.Aggregate()
	return certified
}

// measureAge returns the age of the best manifest that the peers at indexes serve, after checking it as a seeker does.
func (n *testNetwork) measureAge(indexes ...int) int64 {
	n.t.Helper()
	var best *snapshot.IndexProof
	for _, index := range indexes {
		for _, certifier := range n.certifiers[index] {
			if certifier == nil {
				continue
			}
			if proof := certifier.View().GetIndexProof(topic, n.Now); proof != nil && (best == nil || proof.CompareQuality(best, n.Now, epoch.DefaultParameters().DefaultLease) > 0) {
				best = proof
			}
		}
	}
	if best == nil || !best.IsComplete(n.Now) {
		n.t.Fatalf("no complete manifest at time=%d", n.Now-startsAt)
	}
	id, population := best.Certificate.Checkpoint.Cohort, 0
	for _, entry := range best.ListEntries() {
		population += int(entry.Count)
	}
	if err := best.Verify(n.directory.FindHeader(id.Generation), n.directory.FindCohort(id), epoch.GetRootShard(topic)); err != nil || population != providerCount {
		n.t.Fatalf("population=%d, error=%v", population, err)
	}
	return n.Now - snapshot.RateEntries(best.ListEntries(), n.Now).OldestTimestamp
}

// measureMaxAge runs slotCount slots after a warm-up, and returns the highest result of measureAge.
func (n *testNetwork) measureMaxAge(slotCount int64, indexes ...int) (maxObservedAge int64) {
	n.t.Helper()
	const warmUpSlotCount = 3
	for n.RunUntil(startsAt + warmUpSlotCount*slotInterval); n.Now < startsAt+slotCount*slotInterval; n.RunUntil(n.Now + 1) {
		maxObservedAge = max(maxObservedAge, n.measureAge(indexes...))
	}
	return maxObservedAge
}

func listSplits(depth int) []epoch.ShardID {
	splits := []epoch.ShardID{epoch.GetRootShard(topic)}
	if depth == 2 {
		for _, child := range epoch.RootPrefix.Children() {
			splits = append(splits, epoch.ShardID{Topic: topic, Prefix: child})
		}
	}
	return splits
}

func TestManifestStaysFreshThroughASplitAndANewRootCohort(t *testing.T) {
	peers := fixture.NewPeers(21)
	n := newTestNetwork(t, peers)
	n.addGeneration(startsAt, listSplits(1), peers[:7], peers[7:14])
	n.addGeneration(startsAt+8*slotInterval, listSplits(2), peers[14:], peers[:7])
	const slotCount = 16
	if age := n.measureMaxAge(slotCount, 6, 20); age > 2*slotInterval || len(n.proposals) != slotCount {
		t.Fatalf("maxAge=%d ms with proposalCount=%d in %d slots", age, len(n.proposals), slotCount)
	}
}

func TestManifestStaysFreshWhileAFifthOfAFullCohortWithholds(t *testing.T) {
	const rootSize, slotCount = 160, 13
	peers := fixture.NewPeers(rootSize + 4)
	n := newTestNetwork(t, peers)
	n.Delay = 150
	// Three consecutive coordinators propose, to delay the backups, and withhold everything else.
	n.IsBlocked = func(sender, _ int, request *message.HostRequest) bool {
		isLiar := sender < 3 || sender >= 15 && sender < rootSize && sender%5 == 0
		return isLiar && (request.Manifest == nil || request.Manifest.Proposal == nil || request.Manifest.Sender != sender)
	}
	n.addGeneration(startsAt, listSplits(2), peers[:rootSize], peers[rootSize:])
	age := n.measureMaxAge(slotCount, rootSize-1)
	rate := slices.Max(n.SentBytes[:rootSize]) / (slotCount * slotInterval)
	t.Logf("maxAge=%d ms, proposalCount=%d, highest egress=%d kB/s", age, len(n.proposals), rate)
	if age > epoch.MaxSnapshotAge-slotInterval || rate > 100 {
		t.Fail()
	}
}

// A report from the future would outrank all later reports of its shard.
func TestCoordinatorKeepsNoReportFromTheFuture(t *testing.T) {
	peers := fixture.NewPeers(4)
	leaf := epoch.ShardID{Topic: topic, Prefix: epoch.RootPrefix.Children()[0]}
	for lead, expectedTimestamp := range map[int64]int64{maxLead: startsAt + maxLead, maxLead + 1: startsAt, 120_000: startsAt} {
		n := newTestNetwork(t, peers)
		n.addGeneration(startsAt, listSplits(1), peers)
		c := n.cohorts[0]
		certifier := n.certifiers[0][c.id]
		n.Peers[0].Now = startsAt
		for _, timestamp := range []int64{startsAt + lead, startsAt} {
			if err := certifier.HandleReport(c.state.Prove(n.certifyState(c, timestamp), leaf)); err != nil {
				t.Fatal(err)
			}
		}
		if selected := certifier.reports.selectReports(); len(selected) != 1 || selected[0].Certificate.Checkpoint.Timestamp != expectedTimestamp {
			t.Errorf("lead=%d ms: expected one report with timestamp=%d", lead, expectedTimestamp)
		}
	}
}

func TestMemberSignsNoInvalidProposal(t *testing.T) {
	peers := fixture.NewPeers(4)
	const endedAt = startsAt + 2*slotInterval
	leaf := epoch.ShardID{Topic: topic, Prefix: epoch.RootPrefix.Children()[0]}
	type proposed struct {
		Reports []snapshot.IndexProof
		Padding []byte
	}
	for name, alter := range map[string]func(n *testNetwork, proposal *proposed){
		"":               func(*testNetwork, *proposed) {},
		"inflated count": func(_ *testNetwork, p *proposed) { p.Reports[0].Summary.Count++ },
		"later timestamp": func(_ *testNetwork, p *proposed) {
			p.Reports[0].Certificate.Checkpoint.Timestamp += slotInterval
		},
		"other prefix":     func(_ *testNetwork, p *proposed) { p.Reports[0].Summary.Shard.Prefix++ },
		"invalid prefix":   func(_ *testNetwork, p *proposed) { p.Reports[0].Summary.Shard.Prefix = 0 },
		"duplicate report": func(_ *testNetwork, p *proposed) { p.Reports = append(p.Reports, p.Reports[0]) },
		"excessive length": func(_ *testNetwork, p *proposed) { p.Reports[0].Path = make([]byte, 1<<20) },
		"padded path": func(_ *testNetwork, p *proposed) {
			p.Reports[0].Path = append(p.Reports[0].Path, make([]byte, 60_000)...)
		},
		"padded stream": func(_ *testNetwork, p *proposed) { p.Padding = make([]byte, 60_000) },
		"future report": func(n *testNetwork, p *proposed) {
			p.Reports[0] = *n.cohorts[1].state.Prove(n.certifyState(n.cohorts[1], endedAt+maxLead+1), leaf)
		},
		"ended cohort": func(n *testNetwork, p *proposed) {
			p.Reports[0] = *n.cohorts[0].state.Prove(n.certifyState(n.cohorts[0], endedAt), leaf)
		},
	} {
		n := newTestNetwork(t, peers)
		n.addGeneration(startsAt, listSplits(1), peers)
		n.addGeneration(endedAt, listSplits(1), peers)
		current := n.cohorts[1]
		proposal := &proposed{Reports: []snapshot.IndexProof{*current.state.Prove(n.certifyState(current, endedAt), leaf)}}
		alter(n, proposal)
		n.Peers[1].Now = endedAt
		member := n.certifiers[1][current.id]
		encoded := message.NewManifestProposal(proposal.Reports)
		encoded.Compressed = append(encoded.Compressed, proposal.Padding...)
		signed := signMessage(n.certifiers[0][current.id].seat, message.ManifestMessage{Timestamp: endedAt, Proposal: encoded}).Manifest
		padded := *signed
		padded.Decision = &certificate.Multisignature{Signers: make([]byte, 60_000)}
		if member.HandleMessage(signMessage(n.certifiers[0][current.id].seat, padded).Manifest) == nil {
			t.Fatalf("alteration=%q: expected an error for a proposal with a decision", name)
		}
		forged := *signed
		forged.Sender = 2
		if member.HandleMessage(&forged) == nil || member.HandleMessage(signed) != nil {
			t.Fatalf("alteration=%q: expected an error exactly for the forged sender", name)
		}
		if hasVoted := len(n.Peers[1].TakeCalls()) > 0; hasVoted != (name == "") {
			t.Errorf("alteration=%q: hasVoted=%t", name, hasVoted)
		}
	}
}
