package migration

import (
	"testing"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/cohort/local"
	"example.com/cohortnet/internal/testing/fixture"
	"example.com/cohortnet/internal/testing/testnet/callnet"
)

func encodeLog(entries ...snapshot.Entry) [][]byte {
	var delta snapshot.ShardDelta
	for _, entry := range entries {
		delta.Puts = append(delta.Puts, snapshot.Put{Registration: entry.Registration()})
	}
	encoded := logEntry{Version: 1}
	encoded.Delta.Changes = []shardChange{{Delta: delta}}
	return [][]byte{codec.Encode(encoded)}
}

// The first three seats lie: one has a forged record, one names another log in each answer, and one is silent.
func TestSealCoversTheLogOfEveryHonestSigner(t *testing.T) {
	const seatCount, liarCount, commonCount, stoppedAt, lease = 10, 3, 300, 1_500_000, 600_000
	directory, identities, topic := fixture.NewDirectory(), fixture.NewPeers(seatCount), record.TopicID{1}
	header := directory.AddGeneration(0, 2*stoppedAt, nil, identities)
	directory.AddGeneration(stoppedAt+5_000, 3*stoppedAt, nil, identities)
	id, network := header.GetCohortID(0), callnet.New(directory, identities, stoppedAt)
	var common, required []snapshot.Entry
	for index := range commonCount {
		common = append(common, directory.NewEntry(index, topic, stoppedAt-1_000, lease))
	}
	sealers := make([]*Sealer, seatCount)
	for index := range sealers {
		withdrawal := directory.NewEntry(index, topic, stoppedAt, 0)
		if index == 0 {
			withdrawal.Ticket = common[1].Ticket
		} else if index >= liarCount {
			required = append(required, withdrawal)
		}
		seat := local.Seat{Peer: network.Peers[index], ID: id, Header: header, Cohort: directory.FindCohort(id), SeatIndex: index, Parameters: new(epoch.DefaultParameters())}
		var err error
		if sealers[index], err = NewSealer(seat, nil, append(encodeLog(common...), encodeLog(withdrawal)...)); err != nil {
			t.Fatal(err)
		}
	}
	network.AdvancePeer = func(index int) { sealers[index].Advance() }
	network.IsBlocked = func(sender, recipient int, _ *message.HostRequest) bool {
		return sender == 1 || sender == 2 || recipient == 2
	}
	network.HandleRequest = func(index int, request *message.HostRequest) *message.HostResponse {
		response, _ := sealers[index].HandleRequest(request.Migration)
		if index == 1 {
			response.Stored = new(merkle.Hash(codec.ComputeDigest("test", network.Now)))
		}
		return &message.HostResponse{Migration: response}
	}
	network.RunUntil(stoppedAt + 20_000)

	for _, sealer := range sealers[liarCount:] {
		seal := sealer.HandleFetch(&message.FetchRequest{GetCertificate: true}).Certificate
		if seal == nil || seal.Verify(header, directory.FindCohort(id)) != nil || seal.IsComplete() {
			t.Fatalf("seal=%+v, expected a valid one with the incomplete flag", seal)
		}
		if expected := commonCount - len(required); int(seal.Checkpoint.RecordCount) != expected {
			t.Fatalf("seal has recordCount=%d, expected %d", seal.Checkpoint.RecordCount, expected)
		}
		for _, withdrawal := range required {
			if !sealer.sealed.state.Covers(&header.Layout, withdrawal) {
				t.Fatalf("seal lacks the withdrawal of provider=%s", withdrawal.Record.Provider())
			}
		}
	}
}
