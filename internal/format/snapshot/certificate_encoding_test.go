package snapshot_test

import (
	"bytes"
	"math"
	"reflect"
	"testing"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/testing/fixture"
)

// reflectedCheckpoint and reflectedCertificate have no CBOR methods, so the library encodes them.
type reflectedCheckpoint snapshot.Checkpoint

type reflectedCertificate struct {
	_              struct{} `cbor:",toarray"`
	Checkpoint     reflectedCheckpoint
	Multisignature certificate.Multisignature
	Incomplete     *certificate.Multisignature
}

func compareWithLibrary(t testing.TB, data []byte) {
	t.Helper()
	var fixed snapshot.Certificate
	var expected reflectedCertificate
	fixedErr, expectedErr := codec.Decode(data, &fixed), codec.Decode(data, &expected)
	if fixed.Checkpoint.Version1 != nil || fixed.Checkpoint.IsVersion4 || bytes.HasPrefix(data, []byte{0x82}) {
		return // These forms have other field counts.
	}
	actual := reflectedCertificate{Checkpoint: reflectedCheckpoint(fixed.Checkpoint), Multisignature: fixed.Multisignature, Incomplete: fixed.Incomplete}
	if (fixedErr == nil) != (expectedErr == nil) || fixedErr == nil && !reflect.DeepEqual(actual, expected) {
		t.Fatalf("input=%x: decoded %+v with error=%v, expected %+v with error=%v", data, actual, fixedErr, expected, expectedErr)
	}
	if fixedErr != nil {
		return
	}
	if fixed.Incomplete == nil {
		data = append([]byte{0x82}, data[1:len(data)-1]...)
	}
	if encoded := codec.Encode(&fixed); !bytes.Equal(encoded, data) {
		t.Fatalf("encoded %x, expected %x", encoded, data)
	}
}

func FuzzCertificateEncodingMatchesLibrary(f *testing.F) {
	populated := codec.Encode(reflectedCertificate{
		Checkpoint: reflectedCheckpoint{
			Cohort: epoch.CohortID{Generation: math.MaxUint64, Index: -25}, Timestamp: 1 << 40, Root: merkle.Hash{1}, RecordCount: math.MaxUint32,
			Kind: snapshot.KindSeal, HasGap: true, Vector: snapshot.Vector{23, 24, 255, 256, 65_535, 65_536},
			Batch: snapshot.BatchID{Lane: 255, Sequence: 7, Digest: merkle.Hash{2}}, Inventory: merkle.Hash{3},
		},
		Multisignature: certificate.Multisignature{Signers: certificate.Bitmap{5}, Signature: certificate.Signature{6}},
		Incomplete:     &certificate.Multisignature{Signers: certificate.Bitmap{}},
	})
	for _, corrupted := range fixture.CorruptBytes(populated) {
		compareWithLibrary(f, corrupted)
	}
	f.Add(populated)
	f.Add(codec.Encode(reflectedCertificate{}))
	f.Fuzz(func(t *testing.T, data []byte) { compareWithLibrary(t, data) })
}
