package enrollment

import (
	"context"
	"errors"
	"net/netip"
	"testing"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/rpc"
)

// rewritingPath alters the responses of a mockDirectory after they are signed.
type rewritingPath struct {
	*mockDirectory
	alterResponse func(*message.CheckInResponse)
}

func (p *rewritingPath) Call(ctx context.Context, to netip.AddrPort, request []byte) ([]byte, error) {
	frame, callErr := p.mockDirectory.Call(ctx, to, request)
	response, err := rpc.CheckIn.DecodeResponse(frame)
	if err != nil {
		return nil, errors.Join(callErr, err)
	}
	p.alterResponse(response)
	return rpc.CheckIn.EncodeResponse(response), nil
}

func TestAlteredAndReplayedResponsesAreRejected(t *testing.T) {
	path := &rewritingPath{newMockDirectory(t), func(*message.CheckInResponse) {}}
	path.rewrite = func(int, *message.CheckInResponse) bool { return true }
	readingCount := 0
	client, err := New(Config{
		Genesis: path.genesis, Client: rpc.NewClient(path, path.genesis.NetworkID()), IdentityKey: getPeerKey(),
		StartClockReading: func() func(record.PublicKey, int64) { return func(record.PublicKey, int64) { readingCount++ } },
	})
	if err != nil {
		t.Fatal(err)
	}
	earlier, err := client.exchangeCheckIn(t.Context(), client.sessions[0], &message.CheckInRequest{})
	if err != nil {
		t.Fatal(err)
	}
	for name, alterResponse := range map[string]func(*message.CheckInResponse){
		"address":   func(r *message.CheckInResponse) { r.ObservedAddress = getTestAddress(10) },
		"timestamp": func(r *message.CheckInResponse) { r.Timestamp++ },
		"outcome":   func(r *message.CheckInResponse) { r.Outcome = message.OutcomeTopicLimit },
		"replay":    func(r *message.CheckInResponse) { *r = *earlier },
	} {
		path.alterResponse = alterResponse
		_, err := client.exchangeCheckIn(t.Context(), client.sessions[0], &message.CheckInRequest{})
		if !errors.Is(err, record.ErrInvalidSignature) || readingCount != 1 {
			t.Errorf("%s: err=%v, readingCount=%d", name, err, readingCount)
		}
	}
}
