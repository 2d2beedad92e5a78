package ledger

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
)

// buildVersion1History returns the history of an authority that has the signed headers up to generation
// signedCount, and the next one as a draft if hasDraft is set.
func (c *chain) buildVersion1History(signedCount int, hasDraft bool) *History {
	history := &History{}
	for generation := max(signedCount-MaxImportedHeaderCount, 0) + 1; generation <= signedCount || hasDraft && history.Draft == nil; generation++ {
		// Two descriptors exceed one batch.
		replicas := slices.Repeat([]netip.AddrPort{c.genesis.Authorities[0].Address}, maxImportLength/10)
		encoded := codec.Encode(epoch.Descriptor{Epoch: uint64(generation), Replicas: replicas})
		signed := epoch.SignedHeader{Header: epoch.Header{
			ProtocolVersion: 1, Network: c.genesis.NetworkID(), Generation: uint64(generation), Epoch: uint64(generation),
			ActivatesAt: c.now - 60_000, ExpiresAt: c.now + 600_000, RosterSize: 10,
			Cohorts: []epoch.CohortInfo{{Descriptor: epoch.HashDescriptor(encoded)}},
			Layout:  epoch.Layout{CohortCount: 1, Splits: []epoch.ShardID{epoch.GetRootShard(getTestTopic())}},
		}}
		history.Descriptors = append(history.Descriptors, encoded)
		if generation > signedCount {
			history.Draft = &signed.Header
			continue
		}
		for index, signer := range c.signers {
			signed.Signatures = append(signed.Signatures, epoch.SignAsAuthority(index, signer.SigningKey, signed.Header.ComputeDigest()))
		}
		history.Headers = append(history.Headers, signed)
	}
	return history
}

// restartWithHistories starts a new chain, on which each authority first imports its history.
func (c *chain) restartWithHistories(histories []*History) {
	c.Ledger = New(c.genesis)
	for c.state.Import != nil || c.state.Draft != nil {
		var transactions [][]byte
		for index, signer := range c.signers {
			batch := Batch{Import: signer.SelectImport(c.Ledger, histories[index])}
			if batch.Import == nil {
				requireSuccess(c.t, signer.AddContributions(c.Ledger, &batch))
			}
			transactions = append(transactions, signer.SignBatch(c.Ledger, &batch))
		}
		c.ExecuteBlock(c.now, transactions)
		restored, err := Decode(c.genesis, c.Encode())
		requireSuccess(c.t, err)
		c.Ledger = restored
	}
	c.executeBlock = c.ExecuteBlock
}

func TestGenerationsContinueAfterVersion1(t *testing.T) {
	t.Parallel()
	c := newChainOfVersion(t, epoch.MinProtocolVersion, testAuthorityCount, func(p *epoch.Parameters) { p.CohortCount = 1 })
	empty, stale, current, drafting, ahead := &History{}, c.buildVersion1History(2, false), c.buildVersion1History(9, false),
		c.buildVersion1History(9, true), c.buildVersion1History(10, false)
	forged := c.buildVersion1History(20, true)
	forged.Draft.Generation = 10
	for i := range forged.Headers {
		forged.Headers[i].Signatures = forged.Headers[i].Signatures[:1]
	}
	for _, test := range []struct {
		name               string
		histories          []*History
		expectedGeneration uint64
	}{
		{"one authority stopped early and one lost its disk", []*History{stale, empty, current, current}, 10},
		{"one authority published the draft", []*History{drafting, drafting, drafting, ahead}, 11},
		{"the authority that published the draft lost its disk", []*History{drafting, drafting, stale, empty}, 11},
		{"a liar completes the draft and withholds its descriptors", []*History{{Headers: ahead.Headers}, drafting, drafting, drafting}, 11},
		{"a liar forges headers and a draft", []*History{forged, current, current, current}, 10},
	} {
		c.restartWithHistories(test.histories)
		c.commitUnanimously(newJoinBatch(0, 5))
		c.commitFor(2 * minGenerationDuration)
		expectEqual(t, test.name+": IsVersion1 with half of the roster", c.GetLatestHeader().IsVersion1(), true)
		header := c.startNetwork(9)
		expectEqual(t, test.name+": Generation", header.Generation, test.expectedGeneration)
		expectEqual(t, test.name+": ProtocolVersion", header.ProtocolVersion, 2)
		expectEqual(t, test.name+": split count", len(header.Layout.Splits), 1)
	}
}

// A header of version 1 counts keys, so its 10 can be all back on 3 hosts.
func TestKeysThatShareHostsCompleteTheRosterOfVersion1(t *testing.T) {
	t.Parallel()
	c := newChainOfVersion(t, epoch.MinProtocolVersion, testAuthorityCount, func(p *epoch.Parameters) { p.CohortCount = 1 })
	history := c.buildVersion1History(9, false)
	c.signers = c.signers[:3] // The fourth authority does not return.
	c.restartWithHistories([]*History{history, history, history})
	c.commitUnanimously(newSharedHostBatch(3, 3))
	c.approve([]int{0, 1, 2})
	upgrade, isPossible := c.ProposeUpgrade()
	expectEqual(t, "isDue", isPossible && c.IsAdopted(epoch.Version3), true)
	c.approve([]int{0, 1, 2}, upgrade)
	c.commitFor(2 * minGenerationDuration)
	expectEqual(t, "IsVersion1 with 3 of 10 keys", c.GetLatestHeader().IsVersion1(), true)

	c.commitUnanimously(newSharedHostBatch(10, 3))
	c.commitFor(2 * minGenerationDuration)
	// The activating header cannot carry the replica lists, so one that creates no cohort follows it.
	expectEqual(t, "Generation", c.GetLatestHeader().Generation, 11)
	expectEqual(t, "cohort's Generation", c.GetLatestHeader().Cohorts[0].Generation, 10)
	c.commitFor(2 * c.Parameters().EpochDuration)
	expectEqual(t, "cohorts rotate", c.GetLatestHeader().Cohorts[0].Generation > 11, true)
}

func TestLedgerRestartsOnlyForAVersion1HeaderThatItDidNotImport(t *testing.T) {
	t.Parallel()
	for _, importedCount := range []int{0, 2, 9} {
		for _, issuedCount := range []int{0, 1, 12} {
			c := newChainOfVersion(t, epoch.MinProtocolVersion, 1, func(p *epoch.Parameters) { p.CohortCount = 1 })
			imported, shown := c.buildVersion1History(importedCount, false), c.buildVersion1History(9, false).Headers
			latest := shown[len(shown)-1]
			expectEqual(t, "LacksHeader during the import", New(c.genesis).LacksHeader(&latest.Header), false)
			c.restartWithHistories([]*History{imported})
			expectEqual(t, "LacksHeader of a probe", c.LacksHeader(&epoch.Header{ProtocolVersion: 1}), false)
			c.approve([]int{0}) // states the authority's release
			c.commitUnanimously(newJoinBatch(0, 10))
			for range issuedCount {
				c.commitUntilHeader()
			}
			for _, signed := range append(shown, c.buildVersion1History(1, false).Headers...) {
				c.reportHeader(signed)
			}
			name := fmt.Sprintf("importedCount=%d, issuedCount=%d", importedCount, issuedCount)
			header := c.commitUntilHeader()
			hasBarrier := slices.ContainsFunc(c.Headers(), func(signed epoch.SignedHeader) bool { return signed.Header.IsBarrier() })
			expectEqual(t, name+": hasBarrier", hasBarrier, importedCount < 9)
			expectEqual(t, name+": the header follows the nodes' generation", header.Generation > latest.Header.Generation, true)
			expectEqual(t, name+": LacksHeader", c.LacksHeader(&latest.Header), false)
		}
	}
}
