package relay

import (
	"cmp"
	"errors"
	"fmt"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/rpc"
)

var errNotRelayed = fmt.Errorf("%w: this method is not relayed", rpc.ErrRejected)

// method is the part of an rpc.Method that does not depend on its types.
type method interface {
	Matches(frame []byte) bool
	ValidateRequest(client *rpc.Client, frame []byte) error
}

// findReadMethod returns the method of frame if it changes nothing and its responses prove themselves, and otherwise nil.
func findReadMethod(frame []byte) method {
	for _, m := range [...]method{
		&rpc.Resolve, &rpc.GetTimestamp, &rpc.GetBoundedTimestamp, &rpc.Introduce, &rpc.GetListPages,
		&rpc.Pin, &rpc.FetchRanks, &rpc.FetchKey, &rpc.FetchTag, &rpc.FetchShardTree, &rpc.Poll, &rpc.FetchShardDelta, &rpc.FetchBundle, &rpc.ProveKey,
	} {
		if m.Matches(frame) {
			return m
		}
	}
	return nil
}

// findTopic returns the topic of a request that replicas answer, and nil for any other frame.
func findTopic(frame []byte) *record.TopicID {
	return cmp.Or(
		decodeTopic(rpc.Pin, frame, func(r *message.PinRequest) record.TopicID { return r.Topic }),
		decodeTopic(rpc.FetchRanks, frame, func(r *message.FetchRanksRequest) record.TopicID { return r.Topic }),
		decodeTopic(rpc.FetchKey, frame, func(r *message.FetchKeyRequest) record.TopicID { return r.Shard.Topic }),
		decodeTopic(rpc.FetchTag, frame, func(r *message.FetchTagRequest) record.TopicID { return r.Topic }),
		decodeTopic(rpc.FetchShardTree, frame, func(r *message.FetchShardTreeRequest) record.TopicID { return r.Topic }),
		decodeTopic(rpc.FetchShardDelta, frame, func(r *message.FetchShardDeltaRequest) record.TopicID { return r.Shard.Topic }),
	)
}

// decodeTopic returns nil unless frame is a well-formed request for m.
func decodeTopic[Request, Response any](m rpc.Method[Request, Response], frame []byte, getTopic func(*Request) record.TopicID) *record.TopicID {
	request, err := m.DecodeRequest(frame)
	if err != nil {
		return nil
	}
	return new(getTopic(request))
}

// validateRead decodes frame, because its destination would penalize the relay for a malformed one.
func (f *Forwarder) validateRead(frame []byte) error {
	if m := findReadMethod(frame); m != nil {
		return m.ValidateRequest(f.config.Client, frame)
	}
	return errNotRelayed
}

// validateBridged accepts all that a Bridge sends.
func (f *Forwarder) validateBridged(frame []byte) error {
	if !rpc.AttestResponse.Matches(frame) {
		return f.validateRead(frame)
	}
	attested, err := rpc.AttestResponse.DecodeRequest(frame)
	if err := errors.Join(err, rpc.AttestResponse.ValidateRequest(f.config.Client, frame)); err != nil {
		return err
	}
	if rpc.GetRelayAddress.Matches(attested.Frame) {
		return rpc.GetRelayAddress.ValidateRequest(f.config.Client, attested.Frame)
	}
	return f.validateSubmit(attested.Frame)
}

// validateSubmit checks the signatures, because a member's penalty for a forgery would cost the relay its votes.
func (f *Forwarder) validateSubmit(frame []byte) error {
	submit, err := rpc.Submit.DecodeRequest(frame)
	if err := errors.Join(err, rpc.Submit.ValidateRequest(f.config.Client, frame)); err != nil {
		return err
	}
	header := f.config.Resolver.GetLatestHeader()
	if header == nil {
		return fmt.Errorf("%w: the relay has no header", rpc.ErrUnavailable)
	}
	entry, err := submit.Registration.Parse()
	if err != nil {
		return err
	}
	return snapshot.VerifyEntries(&header.Parameters, header, []snapshot.Entry{entry}, snapshot.State{})
}
