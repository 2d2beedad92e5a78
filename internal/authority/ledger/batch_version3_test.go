package ledger

import (
	"crypto/ed25519"
	"slices"
	"sort"
	"testing"

	"example.com/cohortnet/internal/authority/rules"
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
)

// appliesImport reports whether a copy of c applies a batch of authority 0 with one claim, one presence vote and the given
// parts of a History. A ledger that skips the batch would also omit its header signature, and so compute another hash.
func (c *chain) appliesImport(header, draft any, descriptorCount int) bool {
	l, err := Decode(c.genesis, c.Encode())
	requireSuccess(c.t, err)
	join, history := newJoinBatch(0, 1), []any{[]any{[]any{header, nil}}, draft, make([][]byte, descriptorCount)}
	t := rules.Transaction{Version: formatVersion, Sequence: l.GetSequence(0) + 1}
	t.Batch = codec.Encode([]any{join.Claims, join.Presence, nil, history, nil, 0, nil, nil, nil})
	copy(t.Signature[:], ed25519.Sign(c.signers[0].SigningKey, t.ComputeDigest(c.genesis.NetworkID())))
	l.ExecuteBlock(c.now, [][]byte{codec.Encode(&t)})
	return l.MemberCount() == 1
}

// The expected values are those of release cdaa3aa, whose authorities can run the same chain.
func TestMalformedBatchesHaveTheSameEffectAsInTheReleaseOfVersion3(t *testing.T) {
	t.Parallel()
	c := newChainOfVersion(t, epoch.Version3, 1, nil)
	for name, test := range map[string]struct {
		header    map[int]any
		isApplied bool
	}{
		"a text as HasSections":        {map[int]any{1: 3, 17: "text"}, true},
		"a text as Regions":            {map[int]any{1: 4, 20: "text"}, true},
		"a text as BannedKeys":         {map[int]any{1: 3, 16: "text"}, false},
		"version 1 in a map":           {map[int]any{1: 1}, false},
		"more than MaxCohortCount":     {map[int]any{1: 3, 10: make([]epoch.CohortInfo, epoch.MaxCohortCount+1)}, true},
		"more than MaxSplitCount sets": {map[int]any{1: 4, 22: slices.Repeat([]any{[]any{[32]byte{}, 0, nil}}, epoch.MaxSplitCount+1)}, true},
	} {
		expectEqual(t, "isApplied with "+name+" in a header", c.appliesImport(test.header, nil, 0), test.isApplied)
		expectEqual(t, "isApplied with "+name+" in a draft", c.appliesImport(map[int]any{}, test.header, 0), test.isApplied)
	}
	// Each nil descriptor takes 8 bytes more than codec.Decode allows for its encoding, so the limit shows the size of every other value.
	limit := sort.Search(1<<12, func(count int) bool { return !c.appliesImport(map[int]any{}, map[int]any{}, count) })
	expectEqual(t, "least descriptorCount of a skipped batch", limit, 486)
}

func TestLedgerFromBeforeVersion4RestartsAfterAHeaderWithSections(t *testing.T) {
	t.Parallel()
	c := newChainOfVersion(t, epoch.Version3, 1, func(p *epoch.Parameters) { p.HeaderLifetime = 2 * p.EpochDuration })
	c.startNetwork(8)
	backup := c.Encode()
	c.enact(newVersionProposal(ActionSet, epoch.Version4))
	for c.GetLatestHeader().SharedStripes == nil {
		c.commitUntilHeader()
	}
	lost := c.restoreBackup(backup)
	c.reportHeader(lost)
	barrier := c.commitUntilHeader()
	expectEqual(t, "the barrier follows the lost header", barrier.IsBarrier() && barrier.Generation > lost.Header.Generation, true)
}
