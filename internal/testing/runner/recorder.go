package runner

import (
	"errors"
	"time"

	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/node/write/provider"
	"example.com/cohortnet/internal/testing/history"
	"example.com/cohortnet/internal/testing/scenario"
)

func convertRecord(signed record.Record) history.Record {
	publicKey := signed.Provider()
	return history.Record{PublicKey: publicKey[:], SignedBytes: signed.SignedBytes(), Signature: signed.Signature()}
}

// newWriteRecorder returns the OnWrite hook of a peer.
func (e *environment) newWriteRecorder(faulty bool) func(provider.Event) {
	return func(event provider.Event) {
		now, signed := e.history.Now(), convertRecord(event.Record)
		if event.Confirmation == nil {
			e.history.Write(history.Event{Issued: &history.Issued{Time: now, Topic: event.Topic, Record: signed, Faulty: faulty}})
			return
		}
		index := &event.Confirmation.Receipt.Index
		e.history.Write(history.Event{Saved: &history.Saved{
			Time: now, Record: signed.Fingerprint(), AckCount: event.Confirmation.AckCount, CohortSize: event.Confirmation.CohortSize,
			Generation: index.Certificate.Checkpoint.Cohort.Generation, Cohort: index.Certificate.Checkpoint.Cohort.Index,
			Prefix: index.Summary.Shard.Prefix.String(),
		}})
	}
}

// recordPresence records that the peer went online or offline, if it is a provider.
func (e *environment) recordPresence(plan *scenario.Peer, online bool) {
	if len(plan.Registrations) > 0 {
		publicKey := record.GetPublicKey(e.Scenario.DeriveKey(plan))
		e.history.Write(history.Event{Presence: &history.Presence{Time: e.history.Now(), PublicKey: publicKey[:], Online: online, Host: e.getMachineIndex()}})
	}
}

// recordIntent records that the peer is about to be told to advertise topic, or to withdraw from it.
func (h *hostedPeer) recordIntent(topic string, advertises bool) {
	h.history.Write(history.Event{Intent: &history.Intent{
		Time: h.history.Now(), Topic: topic, PublicKey: h.publicKey[:], Advertises: advertises, Faulty: h.plan.Faulty,
	}})
}

// recordLookup completes event with what the seeker returned, and writes it.
func (e *environment) recordLookup(event *history.Lookup, result *seeker.Result, err error) {
	if err != nil {
		event.Status, event.Reason = history.StatusRefused, err.Error()
		if refusal, ok := errors.AsType[*seeker.RefusedError](err); ok && len(refusal.Faults) > 0 {
			event.Reason = string(refusal.Faults[0].Reason)
		}
		e.logger.Warn("lookup refused", "stream", event.Stream, "seeker", event.Seeker, "error", err)
		e.history.WriteLookup(event, nil)
		return
	}
	event.Status = history.Status(result.Status)
	event.SnapshotTime = history.Time(time.UnixMilli(result.SnapshotTime).UnixMicro())
	for _, fault := range result.Faults {
		event.Reason = string(fault.Reason)
		event.AffectedPrefixes = append(event.AffectedPrefixes, fault.Prefix.String())
	}
	event.Shards = make(map[string]int, len(result.Shards))
	for _, shard := range result.Shards {
		event.Shards[shard.Prefix.String()] = int(shard.Count)
	}
	if result.Status == seeker.StatusPartial {
		event.Bound = convertBound(result)
	}
	records := make([]history.Record, len(result.Providers))
	for index, returned := range result.Providers {
		records[index] = convertRecord(returned.Record.Record())
	}
	e.history.WriteLookup(event, records)
}

func convertBound(result *seeker.Result) *history.Bound {
	bound := &history.Bound{Coverage: result.Coverage, IsBounded: result.IsBounded, CoveredShards: map[string]history.Time{}}
	for index, shard := range result.Shards {
		if result.IsCovered(index) {
			bound.CoveredShards[shard.Prefix.String()] = history.Time(time.UnixMilli(shard.Timestamp).UnixMicro())
			if result.HasSettledGap(index) {
				bound.SettledShards = append(bound.SettledShards, shard.Prefix.String())
			}
		}
	}
	return bound
}
