package adversary

import (
	"slices"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/rpc"
)

// draft is a copy of an honest proposal with the state behind it. An edit either changes the inputs
// and calls computeState, which gives a root that members can reproduce, or changes state directly.
type draft struct {
	proposal message.Proposal
	cohort   *cohortInfo
	scope    snapshot.Scope
	base     snapshot.State
	state    snapshot.State
}

func (l *Liar) newDraft(honest *message.Proposal) *draft {
	id := honest.Checkpoint.Cohort
	cohort := l.findCohort(id)
	base, found := l.loadVersion(id, honest.BaseRoot)
	if cohort == nil || !found {
		return nil
	}
	scope := snapshot.Scope{Parameters: &l.coalition.config.Genesis.Parameters, Header: cohort.header, Index: id.Index}
	d := &draft{proposal: *honest, cohort: cohort, scope: scope, base: base}
	renewed, _ := base.ExpandRenewals(&cohort.header.Layout, honest.Renewals) // the honest peer compressed them on this base
	d.proposal.Registrations, d.proposal.Renewals, d.proposal.Route = slices.Concat(renewed, honest.Registrations), nil, nil
	d.computeState()
	return d
}

// loadVersion returns the state with root from the honest peer's seat in the cohort with id.
func (l *Liar) loadVersion(id epoch.CohortID, root merkle.Hash) (state snapshot.State, found bool) {
	response := queryOwnPeer(l, rpc.Seat, &message.SeatRequest{Cohort: id, Version: &message.VersionRequest{Root: root, Offer: message.TransferOffer{AllowsBulk: true}}})
	if response == nil || response.Transfer == nil {
		return state, false
	}
	state, err := state.ApplyDelta(&l.coalition.config.Genesis.Parameters, &response.Transfer.Delta, snapshot.SelectAllShards)
	return state, err == nil
}

// computeState derives d.state from the proposal's inputs as a member does. It keeps only the
// reports of the current layout's leaves.
func (d *draft) computeState() {
	var entries []snapshot.Entry
	for _, registration := range d.proposal.Registrations {
		if entry, err := registration.Parse(); err == nil {
			entries = append(entries, entry)
		}
	}
	timestamp, reports := d.proposal.Checkpoint.Timestamp, d.proposal.Reports
	d.state = d.base.Merge(d.scope, entries, timestamp).Advance(d.scope.Parameters, timestamp)
	d.proposal.BaseRoot, d.proposal.Reports = d.base.Root(), nil
	if d.proposal.Checkpoint.Sealed {
		return
	}
	for _, topic := range d.scope.ListManifestTopics() {
		var manifest []snapshot.ManifestEntry
		for _, leaf := range d.scope.Header.Layout.ListLeaves(topic) {
			entry := snapshot.ManifestEntry{Prefix: leaf.Prefix, Incomplete: true}
			if i := slices.IndexFunc(reports, func(report snapshot.IndexProof) bool { return report.Summary.Shard == leaf }); i >= 0 {
				entry, d.proposal.Reports = reports[i].ListEntries()[0], append(d.proposal.Reports, reports[i])
			}
			manifest = append(manifest, entry)
		}
		d.state = d.state.SetManifest(topic, manifest)
	}
}

func (d *draft) applyDelta(delta *snapshot.Delta, isSelected snapshot.ShardFilter) {
	if state, err := d.state.ApplyDelta(d.scope.Parameters, delta, isSelected); err == nil {
		d.state = state
	}
}

// scaleCounts returns the edit that claims distorted populations for unchanged records.
func scaleCounts(distort countDistortion) func(*Liar, *draft) {
	return func(_ *Liar, d *draft) {
		var delta snapshot.Delta
		for summary := range d.state.Summaries() {
			delta.Summaries = append(delta.Summaries, distort.applyTo(*summary))
		}
		d.applyDelta(&delta, func(epoch.ShardID) bool { return false })
	}
}

// reviveExpiredRecords gives every expired record weight 1.
func reviveExpiredRecords(_ *Liar, d *draft) {
	delta := d.state.ComputeDelta(snapshot.State{}, snapshot.SelectAllShards)
	for _, change := range delta.Changes {
		for i := range change.Delta.Puts {
			change.Delta.Puts[i].IsLive = true
		}
	}
	d.applyDelta(&delta, snapshot.SelectAllShards)
}

// insertForgedRecord adds the forged counterpart of one record, under a root that matches the inputs.
func insertForgedRecord(l *Liar, d *draft) {
	if entries := d.state.ListUncovered(d.scope.Parameters, snapshot.State{}, 0); len(entries) > 0 {
		registration := entries[l.drawInt(len(entries))].Registration()
		registration.Record = l.forgeRecord(registration.Record)
		d.proposal.Registrations = append(slices.Clip(d.proposal.Registrations), registration)
		d.computeState()
	}
}

// recordBaseRoot remembers a recent state, which members still hold, for rollBack.
func (l *Liar) recordBaseRoot(c *seatCall) verdict {
	const baseLifetime = 12_000
	if proposal := c.request.Proposal; proposal != nil {
		l.oldBaseRoots.loadOrStore(l.now(), c.request.Cohort, proposal.BaseRoot, baseLifetime)
	}
	return unchanged
}

// rollBack returns the edit that undoes the recently saved registrations which isCensored selects.
func rollBack(isCensored censor) func(*Liar, *draft) {
	return func(l *Liar, d *draft) {
		id := d.proposal.Checkpoint.Cohort
		if root, isRecorded := l.oldBaseRoots.load(l.now(), id); isRecorded {
			if base, found := l.loadVersion(id, root); found {
				d.base = base
			}
		}
		d.proposal.Registrations = nil
		for _, entry := range d.state.ListUncovered(d.scope.Parameters, d.base, d.proposal.Checkpoint.Timestamp) {
			if !isCensored(l, entry.Record.Bytes()) {
				d.proposal.Registrations = append(d.proposal.Registrations, entry.Registration())
			}
		}
		d.computeState()
	}
}

// varyClaims produces a second checkpoint for the round. Some variants are valid but useless, and
// the others claim what only this coordinator asserts.
func varyClaims(l *Liar, d *draft) {
	checkpoint := &d.proposal.Checkpoint
	switch l.drawInt(6) {
	case 0:
		checkpoint.Timestamp -= int64(l.drawInt(2_900))
	case 1:
		checkpoint.Timestamp += int64(l.drawInt(epoch.ClockAllowance))
	case 2:
		checkpoint.Recovering = !checkpoint.Recovering
	case 3:
		checkpoint.Sealed = !checkpoint.Sealed
	case 4:
		d.proposal.Reports = nil
		checkpoint.Timestamp++
	default:
		checkpoint.Gaps = falsifyGaps(l, checkpoint)
	}
	d.computeState()
}

// falsifyGaps invents a gap, omits one, or claims that one is fenced.
func falsifyGaps(l *Liar, checkpoint *snapshot.Checkpoint) []snapshot.Gap {
	gaps := slices.Clone(checkpoint.Gaps)
	switch {
	case len(gaps) == 0:
		source := epoch.CohortID{Generation: checkpoint.Cohort.Generation - 1, Index: checkpoint.Cohort.Index}
		return []snapshot.Gap{{Source: source, FencedAt: checkpoint.Timestamp}}
	case l.drawInt(2) == 0:
		return gaps[1:]
	}
	gaps[0].FencedAt = checkpoint.Timestamp
	return gaps
}
