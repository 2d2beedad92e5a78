package rpc_test

import (
	"testing"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
)

func TestOnlyUnescalatedSubmissionsAreExpendable(t *testing.T) {
	mux, client := rpc.NewMux(record.NetworkID{}), rpc.NewClient(nil, record.NetworkID{})
	rpc.Submit.Handle(mux, nil)
	for _, isEscalated := range []bool{false, true} {
		frame := rpc.Submit.EncodeRequest(client, &message.SubmitRequest{IsEscalated: isEscalated})
		if profile := mux.GetProfile(frame[:transport.ProfilePrefixSize]); profile.IsExpendable == isEscalated {
			t.Errorf("isEscalated=%t: isExpendable=%t", isEscalated, profile.IsExpendable)
		}
	}
}
