package adversary

import (
	"context"
	"net/netip"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
)

// flooder passes all calls on unchanged, so unlike a Liar it needs no goroutine for each recipient.
type flooder struct {
	transport.Network
	coalition  *Coalition
	topic      record.TopicID
	findCohort func(epoch.CohortID) *epoch.Cohort
	// sentSignatures identifies the records that all members have received.
	sentSignatures cache[string, struct{}]
}

// NewFlooder returns the network of a provider that also sends each of its writes for topic to every
// member at once, as an escalation. findCohort returns a descriptor from the provider's cache, or nil.
// The flood continues regardless of SetBehaviors, and counts under FloodWrites.
func (c *Coalition) NewFlooder(honest transport.Network, topic record.TopicID, findCohort func(epoch.CohortID) *epoch.Cohort) transport.Network {
	return &flooder{Network: honest, coalition: c, topic: topic, findCohort: findCohort}
}

func (f *flooder) Call(ctx context.Context, to netip.AddrPort, request []byte) ([]byte, error) {
	f.escalateWrite(request)
	return f.Network.Call(ctx, to, request)
}

func (f *flooder) CallEach(ctx context.Context, recipients []netip.AddrPort, request []byte, handleResult transport.ResultHandler) {
	f.escalateWrite(request)
	transport.CallEach(ctx, f.Network, recipients, request, handleResult)
}

func (f *flooder) escalateWrite(frame []byte) {
	if !rpc.Submit.Matches(frame) {
		return
	}
	request, err := rpc.Submit.DecodeRequest(frame)
	if err != nil {
		return
	}
	written, err := record.Parse(request.Registration.Record)
	cohort := f.findCohort(request.Cohort)
	if err != nil || written.Topic() != f.topic || cohort == nil {
		return
	}
	now := f.coalition.config.Now().UnixMilli()
	if _, wasSent := f.sentSignatures.loadOrStore(now, string(written.Signature()), struct{}{}, rotationInterval.Milliseconds()); wasSent {
		return
	}
	request.IsEscalated = true
	escalated := rpc.Submit.EncodeRequest(f.coalition.encoder, request)
	f.coalition.strategies[FloodWrites].faultCount.Add(uint64(len(cohort.Members)))
	for _, member := range cohort.Members {
		f.Send(member.Address, escalated, rpc.Submit.Class)
	}
}
