package message

import (
	"bytes"
	"reflect"
	"slices"
	"testing"

	"example.com/cohortnet/internal/format/codec"
)

func TestRankProofsSendCommonScopeOnce(t *testing.T) {
	const recordLength = 200
	common := bytes.Repeat([]byte{1}, recordLength)
	proofs := RankProofs{
		{Records: [][]byte{{2}, {}, common}, Path: []byte{3}},
		{Records: slices.Repeat([][]byte{common}, 49), Path: []byte{}},
	}
	encoded := codec.Encode(proofs)
	var decoded RankProofs
	if err := codec.Decode(encoded, &decoded); err != nil || !reflect.DeepEqual(decoded, proofs) {
		t.Errorf("decoded=%v, err=%v, expected %v", decoded, err, proofs)
	}
	if maxLength := 50*(recordLength-scopeLength+3) + 2*scopeLength; len(encoded) > maxLength {
		t.Errorf("length=%d, expected at most %d", len(encoded), maxLength)
	}
	if err := codec.Decode(codec.Encode(slices.Repeat(proofs, 3)), &decoded); err == nil {
		t.Error("more than MaxRankCount records were decoded")
	}
}
