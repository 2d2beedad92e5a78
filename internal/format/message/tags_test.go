package message

import (
	"encoding/binary"
	"slices"
	"testing"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/snapshot"
)

func buildTagProof(ranks ...int) snapshot.TagProof {
	proof := snapshot.TagProof{Path: []byte{0}, Ranks: certificate.NewBitmap(slices.Max(ranks) + 1)}
	for _, rank := range ranks {
		proof.Ranks.Add(rank)
	}
	return proof
}

func TestSparseTagRanksTravelAsLists(t *testing.T) {
	sparse := &FetchTagResponse{Proofs: slices.Repeat([]snapshot.TagProof{buildTagProof(0, 7, 8, 900, maxListedRank)}, MaxTagShardCount), Leaves: []byte{1}}
	if length := len(codec.Encode(sparse)); length > 16*MaxTagShardCount {
		t.Errorf("length=%d, expected at most 16 bytes per proof", length)
	}
	requireRoundTrip(t, sparse)
	for _, proof := range []snapshot.TagProof{buildTagProof(0), buildTagProof(1, 2, 3, 15), buildTagProof(999), buildTagProof(maxListedRank + 1), {Ranks: []byte{1, 0, 0}}, {}} {
		requireRoundTrip(t, &FetchTagResponse{Proofs: []snapshot.TagProof{proof, sparse.Proofs[0]}})
		requireRoundTrip(t, &FetchTagResponse{Proofs: slices.Repeat([]snapshot.TagProof{proof}, MaxTagShardCount+1), Leaves: []byte{1}})
	}
}

func TestTagRankListsAreBounded(t *testing.T) {
	lastRank := codec.AppendPrefixedBytes(nil, binary.AppendUvarint(nil, maxListedRank))
	for description, test := range map[string]struct {
		proofs    []snapshot.TagProof
		extension []byte
	}{
		"a rank beyond the limit": {make([]snapshot.TagProof, 1), codec.AppendPrefixedBytes(nil, append(binary.AppendUvarint(nil, maxListedRank), 0))},
		"too many lists":          {make([]snapshot.TagProof, MaxTagShardCount+1), slices.Repeat(lastRank, MaxTagShardCount+1)},
		"a list beside a bitmap":  {[]snapshot.TagProof{buildTagProof(0)}, lastRank},
		"a truncated rank":        {make([]snapshot.TagProof, 1), []byte{1, 0x80}},
		"fewer lists than proofs": {make([]snapshot.TagProof, 2), lastRank},
	} {
		if err := codec.Decode(encodeExtended(&basicTagResponse{Proofs: test.proofs}, test.extension), &FetchTagResponse{}); err == nil {
			t.Errorf("a response with %s decodes", description)
		}
	}
}
