package manifest

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/cohort/local"
	"example.com/cohortnet/internal/testing/fixture"
)

const (
	largeSeatCount = 202
	liarCount      = largeSeatCount / 5
	// One of rotationGroupCount groups of cohorts is replaced every rotationSlotCount slots, so each lasts 5 minutes.
	rotationGroupCount, rotationSlotCount = 16, 13
	announcementSlotCount                 = 7
	// unsplitTopicCount is the number of other topics in each cohort's index.
	unsplitTopicCount = 8
	// observerCount honest members of each root cohort are asked for their manifest.
	observerCount = 3
)

// CPU times in milliseconds, on a core that is 1.5 times slower than that of BenchmarkVerifyProposal in journal/compact-reports.md.
const (
	reportDuration, wholeClaimDuration, aggregatedClaimDuration = 1.5, 1.1, 0.6
	// keyDuration is spent on the keys of a cohort's absent signers, once per member.
	keyDuration = 4.0
)

// topicSize describes the layout of a largeTopic.
type topicSize struct{ shardCount, cohortCount int }

// largeTopic runs the reporters of every cohort and the certifiers of the root cohort on a wideAreaNetwork. A fifth of each
// cohort is silent, or in the root cohort follows strategy. The shard cohorts' own rounds are modeled. It requires the edits of listSignatureStubs.
type largeTopic struct {
	wideAreaNetwork
	t          *testing.T
	size       topicSize
	strategy   liarStrategy
	parameters epoch.Parameters
	directory  *fixture.Directory
	// identities holds the members of every cohort. Reporters use one further identity, so that no report is local.
	identities []fixture.Peer
	splits     []epoch.ShardID
	states     []snapshot.State
	cohorts    []*shardCohort
	roots      map[epoch.CohortID][]*rootMember // nil for a silent liar
	// verified shares the result of verifyProposal among members.
	verified map[*message.ManifestProposal]snapshot.State

	// oldestTimestamp is that of the oldest shard of the freshest complete manifest that an observer serves.
	oldestTimestamp                int64
	proposalCount, proposalLengths int
}

type shardCohort struct {
	header       *epoch.Header
	id           epoch.CohortID
	sealsAt      int64
	signers      certificate.Bitmap
	coordinators [epoch.CoordinatorCount]*shardCoordinator // nil for a liar
}

type shardCoordinator struct {
	endpoint
	*Reporter
}

type rootMember struct {
	endpoint
	*Certifier
	cohort     *shardCohort
	isObserver bool
	isLiar     bool
	wakesAt    int64
	// reportedAt holds the latest verified timestamp of each cohort index.
	reportedAt map[int]int64
	hasKeys    bool
}

func listLargeSplits(shardCount int) (splits []epoch.ShardID) {
	for leaves := []epoch.ShardID{epoch.GetRootShard(topic)}; len(leaves) < shardCount; {
		children := leaves[0].Children()
		splits, leaves = append(splits, leaves[0]), append(leaves[1:], children[:]...)
	}
	slices.SortFunc(splits, epoch.ShardID.Compare)
	return splits
}

// buildLargeStates returns the state of each cohort of header, with tagged records in every shard.
func buildLargeStates(t testing.TB, header *epoch.Header) (states []snapshot.State) {
	t.Helper()
	const recordCount = 2_500
	var entries []snapshot.Entry
	for index := range recordCount + unsplitTopicCount*len(header.Cohorts) {
		content := record.Content{Network: header.Network, Topic: topic, IssuedAt: startsAt, ExpiresAt: startsAt + 600_000, Tags: []string{"tag"}}
		if index >= recordCount {
			content.Topic = codec.ComputeDigest("topic", index)
		}
		signed, err := record.Sign(fixture.DeriveKey("provider", index), content)
		if err != nil {
			t.Fatal(err)
		}
		entries = append(entries, snapshot.Entry{Record: signed})
	}
	for index := range header.Cohorts {
		states = append(states, snapshot.State{}.Merge(snapshot.Scope{Parameters: new(epoch.DefaultParameters()), Header: header, Index: index}, entries, startsAt))
	}
	return states
}

func newLargeTopic(t *testing.T, size topicSize, strategy liarStrategy, version int, seed uint64) *largeTopic {
	n := &largeTopic{
		t: t, size: size, strategy: strategy, parameters: epoch.DefaultParameters(), directory: fixture.NewDirectory(), identities: fixture.NewPeers(largeSeatCount + 1),
		splits: listLargeSplits(size.shardCount), roots: map[epoch.CohortID][]*rootMember{}, verified: map[*message.ManifestProposal]snapshot.State{},
	}
	n.directory.ProtocolVersion = version
	n.now, n.random = startsAt, rand.New(rand.NewPCG(seed, uint64(size.shardCount)))
	header := n.directory.AddGeneration(startsAt, expiresAt, n.splits, slices.Repeat([][]fixture.Peer{n.identities[:largeSeatCount]}, size.cohortCount)...)
	n.states = buildLargeStates(t, header)
	n.startCohorts(header)
	return n
}

func (n *largeTopic) runSlot() {
	timestamp := n.now
	if slot := int((timestamp - startsAt) / slotInterval); slot%rotationSlotCount == rotationSlotCount-1 {
		rotated := map[int][]fixture.Peer{}
		for index := slot / rotationSlotCount % rotationGroupCount; index < n.size.cohortCount; index += rotationGroupCount {
			rotated[index] = n.identities[:largeSeatCount]
		}
		n.startCohorts(n.directory.AddPartialGeneration(timestamp+announcementSlotCount*slotInterval, expiresAt, n.splits, rotated))
	}
	n.cohorts = slices.DeleteFunc(n.cohorts, func(c *shardCohort) bool { return timestamp-c.sealsAt > epoch.HandoverSlotCount*slotInterval })
	for _, c := range n.cohorts {
		if timestamp >= c.header.ActivatesAt {
			n.runRound(c)
		}
	}
}

func (n *largeTopic) startCohorts(header *epoch.Header) {
	for _, c := range n.cohorts {
		if !header.HasCohort(c.id) && c.sealsAt == local.NoDeadline {
			c.sealsAt = header.ActivatesAt
			n.scheduleAt(c.sealsAt+2*epoch.MaxSnapshotAge, func() { delete(n.roots, c.id) })
		}
	}
	for index := range header.Cohorts {
		if header.IsCreatorOf(index) {
			n.cohorts = append(n.cohorts, n.startCohort(header, index))
		}
	}
}

func (n *largeTopic) startCohort(header *epoch.Header, index int) *shardCohort {
	c := &shardCohort{header: header, id: header.GetCohortID(index), sealsAt: local.NoDeadline, signers: certificate.NewBitmap(largeSeatCount)}
	honestSeats, isRoot := n.random.Perm(largeSeatCount)[liarCount:], c.id == header.FindOwner(epoch.GetRootShard(topic))
	if isRoot {
		n.roots[c.id] = make([]*rootMember, largeSeatCount)
	}
	for order, seat := range honestSeats {
		c.signers.Add(seat)
		if seat < epoch.CoordinatorCount {
			c.coordinators[seat] = &shardCoordinator{drawEndpoint(n.random), NewReporter(n.newSeat(c, seat, n.identities[largeSeatCount]))}
		}
		if isRoot {
			member := &rootMember{endpoint: drawEndpoint(n.random), Certifier: NewCertifier(n.newSeat(c, seat, n.identities[seat])), cohort: c, reportedAt: map[int]int64{}}
			member.isObserver, member.voter.verifyProposal = order < observerCount, n.shareVerification(member.reports)
			n.roots[c.id][seat] = member
			n.advanceMember(member)
		}
	}
	if isRoot {
		n.startLiars(c)
	}
	return c
}

func (n *largeTopic) newSeat(c *shardCohort, seat int, identity fixture.Peer) local.Seat {
	peer := &local.Peer{Network: n.directory.Network, IdentityKey: identity.IdentityKey, SeatKey: identity.SeatKey, Directory: n.directory, Random: n.random, Now: n.now}
	return local.Seat{Peer: peer, ID: c.id, Header: c.header, Cohort: n.directory.FindCohort(c.id), SeatIndex: seat, Parameters: &n.parameters}
}

// shareVerification verifies each proposal once, except at coordinators that can keep its reports.
func (n *largeTopic) shareVerification(pool *reportPool) func(*message.ManifestProposal) (snapshot.State, error) {
	return func(proposal *message.ManifestProposal) (snapshot.State, error) {
		if index, found := n.verified[proposal]; found && (len(proposal.Compressed) == 0 || len(pool.best) == 0) {
			return index, nil
		}
		isCoordinator := len(pool.best) > 0
		index, err := pool.verifyProposal(proposal)
		if err != nil && n.strategy != strategyPad {
			n.t.Errorf("time=%d: invalid proposal: %v", n.now-startsAt, err)
		}
		if !isCoordinator {
			clear(pool.best)
			clear(pool.widths)
		}
		if _, found := n.verified[proposal]; !found {
			n.proposalCount, n.proposalLengths = n.proposalCount+1, n.proposalLengths+proposal.Length()
			n.scheduleAt(n.now+maxAge, func() { delete(n.verified, proposal) })
		}
		if err == nil {
			n.verified[proposal] = index
		}
		return index, err
	}
}

// runRound models the round of c in the slot that starts now: its first honest coordinator sends a batch of 3.3 kB through
// relays, waits for the farthest region, repeats one request in 20, and announces the certificate.
func (n *largeTopic) runRound(c *shardCohort) {
	const requestLength, certificateLength, relayDuration, lingerDuration, repeatDelay = 20 * 3_300, 400, 100, 100, 400
	order := n.random.Perm(epoch.CoordinatorCount)
	first := slices.Index(order, int(n.now/slotInterval%epoch.CoordinatorCount))
	order[0], order[first] = order[first], order[0]
	rank := slices.IndexFunc(order, func(seat int) bool { return c.coordinators[seat] != nil })
	leader := c.coordinators[order[rank]]
	certifiedAt := n.now + int64(150*min(rank, 4)+85*max(rank-4, 0)) + int64(requestLength/leader.uplinkRate) + relayDuration + lingerDuration
	certifiedAt += slices.Max([]int64{getRoundTrip(leader.region, 0), getRoundTrip(leader.region, 2), getRoundTrip(leader.region, 3), getRoundTrip(leader.region, 4)})
	if n.random.IntN(20) == 0 {
		certifiedAt += repeatDelay
	}
	certified, proofs := n.buildCertificate(c), map[epoch.ShardID]*snapshot.IndexProof{}
	getProof := func(shard epoch.ShardID, _ int64) *snapshot.IndexProof {
		if proofs[shard] == nil {
			proofs[shard] = n.states[c.id.Index].Prove(certified, shard)
		}
		return proofs[shard]
	}
	for seat, coordinator := range c.coordinators {
		if coordinator != nil {
			n.scheduleAt(certifiedAt+getRoundTrip(leader.region, coordinator.region)/2+int64(float64(seat*certificateLength)/leader.uplinkRate), func() {
				coordinator.seat.Peer.Now = n.now
				coordinator.SendReports(getProof)
				n.sendCalls(&coordinator.endpoint, coordinator.seat, nil)
			})
		}
	}
}

// buildCertificate returns the certificate of c for the slot that starts now. A new cohort has a gap for its first two slots.
func (n *largeTopic) buildCertificate(c *shardCohort) *snapshot.Certificate {
	state := n.states[c.id.Index]
	certified := &snapshot.Certificate{Checkpoint: snapshot.NewCheckpoint(c.header, c.id.Index, n.now, state.Root())}
	checkpoint := &certified.Checkpoint
	if checkpoint.IsVersion4 {
		checkpoint.LeafRoot = state.LeafRoot()
	}
	if n.now >= c.sealsAt {
		checkpoint.Kind = snapshot.KindSeal
	} else if c.id.Generation > 1 && n.now < c.header.ActivatesAt+epoch.HandoverSlotCount*slotInterval {
		checkpoint.Kind, checkpoint.HasGap = snapshot.KindProvisional, true
	}
	certified.Multisignature.Signers = c.signers
	for _, field := range [][]byte{checkpoint.Inventory[:], checkpoint.Batch.Digest[:], certified.Multisignature.Signature[:]} {
		for word := range slices.Chunk(field, 8) {
			binary.BigEndian.PutUint64(word, n.random.Uint64())
		}
	}
	return certified.OmitRest()
}

// sendCalls transmits the queued calls of seat. sender is nil for a reporter.
func (n *largeTopic) sendCalls(from *endpoint, seat local.Seat, sender *rootMember) {
	for _, call := range seat.Peer.TakeCalls() {
		recipients, length := n.roots[seat.ID], measureRequest(call.Request)
		if call.Request.Report != nil {
			recipients = n.roots[call.Request.Report.Recipient]
		}
		for index, address := range call.Recipients {
			if n.isWithheld(sender, int(address.Port())-1, call.Request) {
				continue
			}
			member := recipients[address.Port()-1]
			if member == nil || member.isLiar && call.Request.IsPing {
				n.transmit(from, nil, length, nil)
				continue
			}
			n.transmit(from, &member.endpoint, length, func() {
				n.scheduleAt(member.processor.enqueueTask(n.now, n.chargeRequest(member, call.Request)), func() {
					if !call.Request.IsPing {
						n.handleRequest(member, call.Request)
						return
					}
					n.transmit(&member.endpoint, from, 0, func() {
						seat.Peer.Now = n.now
						call.HandleResponse(index, &message.HostResponse{})
						n.advanceMember(sender)
					})
				})
			})
		}
	}
}

// measureRequest returns the approximate length of the encoding of request.
func measureRequest(request *message.HostRequest) int {
	switch {
	case request.Report != nil && request.Report.Proof.Certificate.Checkpoint.IsVersion4:
		return 360 + len(request.Report.Proof.Path)
	case request.Report != nil:
		return 390 + len(request.Report.Proof.Path)
	case request.Manifest != nil && request.Manifest.Proposal != nil:
		return 100 + request.Manifest.Proposal.Length()
	}
	return 180
}

// chargeRequest returns the CPU time that member spends on request. A coordinator has already verified most claims of a proposal.
func (n *largeTopic) chargeRequest(member *rootMember, request *message.HostRequest) (duration float64) {
	if report := request.Report; report != nil {
		if checkpoint := &report.Proof.Certificate.Checkpoint; checkpoint.Timestamp > member.reportedAt[checkpoint.Cohort.Index] {
			member.reportedAt[checkpoint.Cohort.Index] = checkpoint.Timestamp
			return reportDuration
		}
		return 0.02
	}
	m := request.Manifest
	if m == nil || m.Proposal == nil {
		return 0.1
	}
	if b := member.voter.ballots[ballotKey{m.Sender, m.Timestamp}]; b != nil && b.hasProposal || member.coordinator != nil {
		return 0.1
	}
	if duration = wholeClaimDuration; len(m.Proposal.Aggregate) > 0 {
		duration = aggregatedClaimDuration
	}
	if !member.hasKeys {
		member.hasKeys, duration = true, duration+keyDuration
	}
	return duration * float64(n.size.cohortCount)
}

func (n *largeTopic) handleRequest(member *rootMember, request *message.HostRequest) {
	var err error
	if member.seat.Peer.Now = n.now; request.Report != nil {
		err = member.HandleReport(&request.Report.Proof)
	} else {
		err = member.HandleMessage(request.Manifest)
	}
	if err != nil {
		n.t.Errorf("time=%d: seat=%d rejected an honest request: %v", n.now-startsAt, member.seat.SeatIndex, err)
	}
	n.advanceMember(member)
	if member.isObserver && request.Manifest != nil {
		if proof := member.View().GetIndexProof(topic, n.now); proof != nil && proof.IsComplete(n.now) {
			n.oldestTimestamp = max(n.oldestTimestamp, snapshot.RateEntries(proof.ListEntries(), n.now).OldestTimestamp)
		}
	}
}

func (n *largeTopic) advanceMember(member *rootMember) {
	member.seat.Peer.Now = n.now
	if member.isLiar {
		n.advanceLiar(member)
	}
	deadline := member.Advance(member.cohort.sealsAt)
	n.sendCalls(&member.endpoint, member.seat, member)
	if deadline = max(deadline, n.now+1); deadline != local.NoDeadline && (member.wakesAt <= n.now || deadline < member.wakesAt) {
		member.wakesAt = deadline
		n.scheduleAt(deadline, func() {
			if member.wakesAt == deadline {
				n.advanceMember(member)
			}
		})
	}
}
