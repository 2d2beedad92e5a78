package manifest

import (
	"reflect"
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

// proposalFixture has a root cohort of protocol version 4, and one report for each of its topic's four leaves. A cohort of
// version 3 certified the first. The second has a flagged, settled gap and needs its path. The others are a whole leaf index.
type proposalFixture struct {
	*testNetwork
	pool    *reportPool
	reports []snapshot.IndexProof
}

func newProposalFixture(t testing.TB) *proposalFixture {
	const activatesAt = startsAt + 2*slotInterval
	peers := fixture.NewPeers(4)
	f := &proposalFixture{testNetwork: newTestNetwork(t, peers)}
	f.directory.ProtocolVersion = epoch.Version3
	f.addGeneration(startsAt, listSplits(1), peers, peers)
	f.directory.ProtocolVersion = epoch.Version4
	f.addGeneration(activatesAt, listSplits(1), peers, peers)
	f.Peers[0].Now, f.pool = activatesAt, f.certifiers[0][f.cohorts[2].id].reports
	flagged := f.certifyState(f.cohorts[2], activatesAt)
	flagged.Checkpoint.HasGap, flagged.Checkpoint.IsGapSettled = true, true
	flagged.Multisignature, flagged.Incomplete = f.signCheckpoint(&flagged.Checkpoint, false, 0, 1), new(f.signCheckpoint(&flagged.Checkpoint, true, 2))
	whole, leaves := f.certifyState(f.cohorts[3], activatesAt), epoch.GetRootShard(topic).Children()
	f.reports = []snapshot.IndexProof{
		*f.cohorts[0].state.Prove(f.certifyState(f.cohorts[0], startsAt), leaves[1]), *f.cohorts[2].state.Prove(flagged, leaves[3]),
		*f.cohorts[3].state.Prove(whole, leaves[0]), *f.cohorts[3].state.Prove(whole.OmitRest(), leaves[2]),
	}
	return f
}

func (f *proposalFixture) signCheckpoint(checkpoint *snapshot.Checkpoint, isIncomplete bool, seats ...int) certificate.Multisignature {
	digest := checkpoint.ComputeVoteDigest(f.directory.Network, isIncomplete)
	collector := certificate.NewCollector(f.directory.FindCohort(checkpoint.Cohort).Keys, digest[:])
	for _, seat := range seats {
		collector.Add(seat, f.Peers[seat].SeatKey.Sign(digest[:]))
	}
	multisignature, _ := collector.Aggregate()
	return multisignature
}

func (f *proposalFixture) buildProposal() *message.ManifestProposal {
	return BuildProposal(f.pool.header, f.pool.topics, f.reports)
}

func TestProposalOfMixedVersionsYieldsTheManifestOfItsReports(t *testing.T) {
	f := newProposalFixture(t)
	var proposal message.ManifestProposal
	if err := codec.Decode(codec.Encode(f.buildProposal()), &proposal); err != nil || len(proposal.Compressed) == 0 || len(proposal.Aggregate) == 0 {
		t.Fatalf("proposal=%+v, err=%v, expected both parts", proposal, err)
	}
	expected, _ := f.pool.buildIndex(f.reports)
	index, err := f.pool.verifyProposal(&proposal)
	if entries := getManifest(index, topic); err != nil || index.Root() != expected.Root() || !reflect.DeepEqual(entries, getManifest(expected, topic)) {
		t.Fatalf("entries=%+v, err=%v", entries, err)
	}
	if entry := getManifest(index, topic)[3]; !entry.IsFlagged || !entry.IsGapSettled || entry.IsBounded() {
		t.Errorf("entry=%+v, expected a flagged, settled gap", entry)
	}
	if keptCount := len(f.pool.best); keptCount != 1 {
		t.Errorf("keptCount=%d, expected only the report that has its own signature", keptCount)
	}
	if _, err := f.certifiers[0][f.cohorts[0].id].reports.verifyProposal(&proposal); err == nil {
		t.Error("a cohort of version 3 accepted an aggregate")
	}
}

func TestMemberAcceptsNoAlteredAggregate(t *testing.T) {
	f := newProposalFixture(t)
	f.reports = f.reports[1:]
	valid := f.buildProposal().Aggregate
	alterations := [][]byte{valid[:len(certificate.Signature{})], valid[:len(valid)-1], append(slices.Clone(valid), 0)}
	for index := range valid {
		alterations = append(alterations, slices.Clone(valid))
		alterations[len(alterations)-1][index] ^= 1 << (index % 8)
	}
	for _, altered := range alterations {
		if _, err := f.pool.verifyProposal(&message.ManifestProposal{Aggregate: altered}); err == nil {
			t.Fatalf("accepted aggregate=%x instead of %x", altered, valid)
		}
	}
}

func TestMemberAcceptsNoMisstatedReportInAnAggregate(t *testing.T) {
	for name, alter := range map[string]func(f *proposalFixture, flagged *snapshot.Certificate){
		"flag dropped": func(_ *proposalFixture, c *snapshot.Certificate) {
			c.Multisignature.Signers.Add(2)
			c.Multisignature.Signature = certificate.SumSignatures([]certificate.Signature{c.Multisignature.Signature, c.Incomplete.Signature})
			c.Incomplete = nil
		},
		"flags swapped": func(_ *proposalFixture, c *snapshot.Certificate) {
			c.Multisignature, *c.Incomplete = *c.Incomplete, c.Multisignature
		},
		"no quorum": func(_ *proposalFixture, c *snapshot.Certificate) { c.Incomplete = nil },
		"signer twice": func(f *proposalFixture, c *snapshot.Certificate) {
			*c.Incomplete = f.signCheckpoint(&c.Checkpoint, true, 1)
		},
		"gap dropped":    func(_ *proposalFixture, c *snapshot.Certificate) { c.Checkpoint.HasGap = false },
		"gap opened":     func(_ *proposalFixture, c *snapshot.Certificate) { c.Checkpoint.IsGapSettled = false },
		"inflated count": func(f *proposalFixture, _ *snapshot.Certificate) { f.reports[2].Summary.Count++ },
		"emptied shard": func(f *proposalFixture, _ *snapshot.Certificate) {
			f.reports[2].Summary = snapshot.Summary{Shard: f.reports[2].Summary.Shard}
		},
		"repeated shard": func(f *proposalFixture, _ *snapshot.Certificate) { f.reports = append(f.reports, f.reports[3]) },
		// The whole leaf index of a cohort also proves the shards of other cohorts absent.
		"foreign shard": func(f *proposalFixture, _ *snapshot.Certificate) {
			f.reports[1] = *f.cohorts[3].state.Prove(&f.reports[2].Certificate, f.reports[1].Summary.Shard)
		},
	} {
		f := newProposalFixture(t)
		alter(f, &f.reports[1].Certificate)
		if _, err := f.pool.verifyProposal(f.buildProposal()); err == nil {
			t.Errorf("%s: the proposal was accepted", name)
		}
	}
}

func TestProposalLengthIsIndependentOfUnsplitTopics(t *testing.T) {
	var lengths []int
	for _, topicCount := range []int{0, 200} {
		peers := fixture.NewPeers(1)
		n := newTestNetwork(t, peers)
		for index := range topicCount {
			n.entries = append(n.entries, n.directory.NewEntry(0, codec.ComputeDigest("topic", index), startsAt, 600_000))
		}
		n.addGeneration(startsAt, listSplits(1), peers)
		c := n.cohorts[0]
		report := c.state.Prove(n.certifyState(c, startsAt), epoch.GetRootShard(topic).Children()[0])
		lengths = append(lengths, BuildProposal(n.directory.GetLatestHeader(), []record.TopicID{topic}, []snapshot.IndexProof{*report}).Length())
	}
	if lengths[0] != lengths[1] {
		t.Errorf("lengths=%v without and with unsplit topics", lengths)
	}
}

// Seat 0 is silent, and has the first rank in every fourth slot.
func TestBackupProposesInEverySlotWithoutAManifest(t *testing.T) {
	const slotCount = 8
	for version, expectedCount := range map[int]int{epoch.Version3: slotCount * 3 / 4, epoch.Version4: slotCount} {
		peers := fixture.NewPeers(4)
		n := newTestNetwork(t, peers)
		n.directory.ProtocolVersion = version
		n.addGeneration(startsAt, listSplits(1), peers)
		n.IsBlocked = func(sender, _ int, request *message.HostRequest) bool { return sender == 0 && request.Report == nil }
		n.RunUntil(startsAt + slotCount*slotInterval)
		if len(n.proposals) != expectedCount {
			t.Errorf("version=%d: proposalCount=%d, expected %d", version, len(n.proposals), expectedCount)
		}
	}
}

func TestManifestStaysFreshThroughTheActivationOfVersion4(t *testing.T) {
	peers := fixture.NewPeers(8)
	n := newTestNetwork(t, peers)
	n.directory.ProtocolVersion = epoch.Version3
	n.addGeneration(startsAt, listSplits(1), peers[:4], peers[4:])
	n.directory.ProtocolVersion = epoch.Version4
	n.addGeneration(startsAt+5*slotInterval, listSplits(1), peers[4:], peers[:4])
	if age := n.measureMaxAge(9, 3, 7); age > 2*slotInterval {
		t.Errorf("maxAge=%d ms", age)
	}
}

// BenchmarkVerifyProposal is the work of a root member in one slot, for 64 cohorts in which a fifth did not sign.
func BenchmarkVerifyProposal(b *testing.B) {
	const cohortCount, slotCount = 64, 10 // The slots exceed the claims that a KeySet remembers.
	peers := fixture.NewPeers(largeSeatCount)
	for index := range peers {
		peers[index].SeatKey = peers[0].SeatKey
	}
	for name, version := range map[string]int{"whole": epoch.Version3, "aggregated": epoch.Version4} {
		directory := fixture.NewDirectory()
		directory.ProtocolVersion = version
		header := directory.AddGeneration(startsAt, expiresAt, listLargeSplits(cohortCount), slices.Repeat([][]fixture.Peer{peers}, cohortCount)...)
		states, proposals := buildLargeStates(b, header), make([]*message.ManifestProposal, slotCount)
		for slot := range proposals {
			var reports []snapshot.IndexProof
			for _, leaf := range header.Layout.ListLeaves(topic) {
				index := header.Layout.FindCohort(leaf)
				certified := &snapshot.Certificate{Checkpoint: snapshot.NewCheckpoint(header, index, startsAt+int64(slot), states[index].Root())}
				certified.Checkpoint.LeafRoot, certified.Multisignature.Signers = states[index].LeafRoot(), certificate.NewBitmap(largeSeatCount)
				for seat := liarCount; seat < largeSeatCount; seat++ {
					certified.Multisignature.Signers.Add(seat)
				}
				digest := certified.Checkpoint.ComputeDigest(header.Network)
				certified.Multisignature.Signature = certificate.SumSignatures(slices.Repeat([]certificate.Signature{peers[0].SeatKey.Sign(digest[:])}, largeSeatCount-liarCount))
				reports = append(reports, *states[index].Prove(certified, leaf))
			}
			proposals[slot] = BuildProposal(header, []record.TopicID{topic}, reports)
		}
		pool := newReportPool(local.Seat{
			Peer: &local.Peer{Directory: directory, Now: startsAt}, ID: header.FindOwner(epoch.GetRootShard(topic)), Header: header, Parameters: new(epoch.DefaultParameters()),
		})
		_, _ = pool.verifyProposal(proposals[slotCount-1]) // decompresses the keys
		slot := 0
		b.Run(name, func(b *testing.B) {
			for ; b.Loop(); slot++ {
				if _, err := pool.verifyProposal(proposals[slot%slotCount]); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(proposals[0].Length()), "bytes")
		})
	}
}

// FuzzAggregate checks that every accepted aggregate has only entries that their cohorts certified.
func FuzzAggregate(f *testing.F) {
	fixed := newProposalFixture(f)
	certified := concatEntries(fixed.reports)
	for start := 1; start < len(fixed.reports); start++ {
		f.Add(BuildProposal(fixed.pool.header, fixed.pool.topics, fixed.reports[start:]).Aggregate)
	}
	f.Fuzz(func(t *testing.T, aggregate []byte) {
		index, err := fixed.pool.verifyProposal(&message.ManifestProposal{Aggregate: aggregate})
		for _, entry := range getManifest(index, topic) {
			if err == nil && entry.IsReported() && !slices.Contains(certified, entry) {
				t.Errorf("aggregate=%x has the uncertified entry=%+v", aggregate, entry)
			}
		}
	})
}

// A lying member of a shard's cohort can add or remove its own signature, and so report each shard under another certificate.
func TestProposalLengthIsIndependentOfEachReportsSigners(t *testing.T) {
	f := newProposalFixture(t)
	expectedLength, varied := f.buildProposal().Length(), &f.reports[3].Certificate
	varied.Multisignature = f.signCheckpoint(&varied.Checkpoint, false, 1, 2, 3)
	proposal := f.buildProposal()
	if _, err := f.pool.verifyProposal(proposal); err != nil || proposal.Length() != expectedLength {
		t.Errorf("length=%d, expected %d; err=%v", proposal.Length(), expectedLength, err)
	}
}

// Each report keeps the flag, the gap and the timestamp of its own certificate, although the leaf root is the same.
func TestAggregateKeepsTheEntryOfEachReport(t *testing.T) {
	for name, alter := range map[string]func(*snapshot.Certificate){
		"flag":      func(c *snapshot.Certificate) { c.Incomplete = &certificate.Multisignature{} },
		"gap":       func(c *snapshot.Certificate) { c.Checkpoint.HasGap = true },
		"timestamp": func(c *snapshot.Certificate) { c.Checkpoint.Timestamp++ },
	} {
		f := newProposalFixture(t)
		varied := &f.reports[3].Certificate
		alter(varied)
		varied.Multisignature = f.signCheckpoint(&varied.Checkpoint, false, 0, 1, 2)
		if varied.IsFlagged() {
			*varied.Incomplete = f.signCheckpoint(&varied.Checkpoint, true, 3)
		}
		expected, _ := f.pool.buildIndex(f.reports)
		if index, err := f.pool.verifyProposal(f.buildProposal()); err != nil || index.Root() != expected.Root() {
			t.Errorf("%s: entries=%+v, err=%v", name, getManifest(index, topic), err)
		}
	}
}

// The topic was unsplit under the first header. An aggregate lacks the root of the index, and a zero root would prove it empty.
func TestAggregateProvesNoUnsplitTopicEmpty(t *testing.T) {
	peers := fixture.NewPeers(4)
	n := newTestNetwork(t, peers)
	n.addGeneration(startsAt, nil, peers)
	n.addGeneration(startsAt+slotInterval, listSplits(1), peers)
	pool := n.certifiers[0][n.cohorts[1].id].reports
	forged := snapshot.State{}.Prove(n.certifyState(n.cohorts[0], startsAt), epoch.GetRootShard(topic))
	if _, err := pool.verifyProposal(&message.ManifestProposal{Aggregate: snapshot.EncodeAggregate(pool.topics, []snapshot.IndexProof{*forged})}); err == nil {
		t.Errorf("a topic with providerCount=%d was proven empty", providerCount)
	}
}
