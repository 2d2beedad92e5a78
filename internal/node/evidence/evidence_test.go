package evidence

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/storage"
	"example.com/cohortnet/internal/testing/fixture"
)

func TestDirectoryKeepsOneReportOfEachRecentPeer(t *testing.T) {
	const peerCount = MaxFileCount + 1
	directory := t.TempDir()
	for index := range 2 * peerCount {
		report := &Report{PeerID: record.PublicKey{byte(index / 2)}, ObservedAt: time.Unix(int64(index), 0)}
		if err := SaveReport(storage.OS{}, directory, report); err != nil {
			t.Fatal(err)
		}
	}
	names, err := storage.OS{}.List(directory)
	if err != nil || len(names) != MaxFileCount {
		t.Fatalf("fileCount=%d, error=%v, expected %d files", len(names), err, MaxFileCount)
	}
	for index := range peerCount {
		isOfPeer := func(name string) bool { return strings.Contains(name, record.PublicKey{byte(index)}.String()) }
		if isKept := slices.ContainsFunc(names, isOfPeer); isKept != (index > 0) {
			t.Errorf("peer at index=%d: isKept=%t", index, isKept)
		}
	}
}

func TestEnvelopeVerifiesOnlyForItsSignerAndNetwork(t *testing.T) {
	network, key := record.NetworkID{1}, fixture.DeriveKey("liar", 0)
	envelope := message.SignEnvelope(network, epoch.CohortID{}, 0, key, &message.SeatMessage{})
	report := Report{Version: Version, PeerID: record.GetPublicKey(key), Envelope: codec.Encode(envelope)}
	if _, err := report.VerifyEnvelope(network); err != nil {
		t.Error(err)
	}
	if _, err := report.VerifyEnvelope(record.NetworkID{2}); err == nil {
		t.Error("the report verifies in another network")
	}
	report.PeerID = record.GetPublicKey(fixture.DeriveKey("honest", 0))
	if _, err := report.VerifyEnvelope(network); err == nil {
		t.Error("the report verifies for another peer")
	}
}
