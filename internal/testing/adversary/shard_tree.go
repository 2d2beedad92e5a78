package adversary

import (
	"cmp"
	"slices"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/rpc"
)

type (
	tagCall    = call[message.FetchTagRequest, message.FetchTagResponse]
	treeCall   = call[message.FetchShardTreeRequest, message.FetchShardTreeResponse]
	bundleCall = call[message.BundleRequest, message.BundleResponse]
)

// emptyLeaf opens a leaf of a snapshot.ShardTree as a shard without records and tags.
const emptyLeaf = 0

// buildShardTreeRules returns what lying servers do to the shard table and the shard tree of a split topic.
func buildShardTreeRules() map[Behavior][]rule {
	withholdTree := rule{IncomingRequest, func(_ *Liar, exchange *Exchange) verdict {
		return dropIf(rpc.FetchShardTree.Matches(exchange.Request) || rpc.FetchTag.Matches(exchange.Request))
	}}
	return map[Behavior][]rule{
		Equivocate: {
			editSnapshots((*Liar).falsifyTable),
			newRule(OutgoingResponse, rpc.FetchRanks, func(l *Liar, c *ranksCall) verdict { return l.flipBit(c.response.Leaves) }),
			newRule(OutgoingResponse, rpc.FetchShardTree, func(l *Liar, c *treeCall) verdict { return l.flipBit(c.response.Hashes) }),
			newRule(OutgoingResponse, rpc.FetchKey, claimEmptyShard),
			newRule(OutgoingResponse, rpc.FetchTag, claimNoTags),
		},
		WithholdCertificates: {editSnapshots(omitHashes), withholdTree},
		WithholdRecords:      {withholdTree},
		ClaimProximity:       {withholdTree},
		HideManifest:         {withholdTree},
	}
}

// editSnapshots returns the rule that applies edit to each snapshot with a shard tree, in pins, polls and bundles.
func editSnapshots(edit func(*Liar, *snapshot.IndexProof) verdict) rule {
	editResponse := func(l *Liar, response *message.PinResponse) verdict {
		if response.Proof == nil || response.Proof.Summary.Tree == nil {
			return unchanged
		}
		return edit(l, response.Proof)
	}
	pins := editPins(func(l *Liar, c *pinCall) verdict { return editResponse(l, c.response) })
	bundles := newRule(OutgoingResponse, rpc.FetchBundle, func(l *Liar, c *bundleCall) verdict { return editResponse(l, &c.response.Poll) })
	return rule{OutgoingResponse, func(l *Liar, exchange *Exchange) verdict {
		return cmp.Or(pins.apply(l, exchange), bundles.apply(l, exchange))
	}}
}

// omitHashes leaves a genuine certificate, under which a careless follower would take every shard for empty.
func omitHashes(_ *Liar, proof *snapshot.IndexProof) verdict {
	hadHashes := proof.Summary.HasHashes()
	*proof = *proof.OmitHashes()
	return reportAlteredIf(hadHashes)
}

// falsifyTable changes one field of one row in half of the snapshots. The others attract requests for records.
func (l *Liar) falsifyTable(proof *snapshot.IndexProof) verdict {
	entry := &proof.Summary.Manifest[l.drawInt(len(proof.Summary.Manifest))]
	edits := [...]func(){
		func() { entry.Timestamp++ },
		func() { entry.Cohort.Index++ },
		func() { entry.Cohort.Generation++ },
		func() { entry.IsFlagged, entry.Incomplete = !entry.IsFlagged, false },
		func() { entry.HasGap, entry.IsGapSettled = true, !entry.IsGapSettled },
		func() { entry.HasDerivedKeys = !entry.HasDerivedKeys },
	}
	variant := l.drawInt(2 * len(edits))
	if variant >= len(edits) || !entry.IsReported() {
		return unchanged
	}
	edits[variant]()
	return altered
}

func (l *Liar) flipBit(data []byte) verdict {
	if len(data) > 0 {
		data[l.drawInt(len(data))] ^= 1 << l.drawInt(8)
	}
	return reportAlteredIf(len(data) > 0)
}

// claimEmptyShard answers with the absence proof of an empty shard, and a leaf that matches it.
func claimEmptyShard(_ *Liar, c *keyCall) verdict {
	if c.response.Leaves == nil {
		return unchanged
	}
	*c.response = message.FetchKeyResponse{KeyProof: snapshot.Shard{}.ProveKey(c.request.Position), Leaves: []byte{emptyLeaf}}
	return altered
}

// claimNoTags answers with the absence proofs of empty tag indexes, and leaves that match them.
func claimNoTags(_ *Liar, c *tagCall) verdict {
	if c.response.Leaves == nil {
		return unchanged
	}
	c.response.Proofs = slices.Repeat([]snapshot.TagProof{snapshot.TagIndex{}.ProveTag("")}, len(c.response.Proofs))
	c.response.Leaves = slices.Repeat([]byte{emptyLeaf}, len(c.response.Proofs))
	return altered
}
