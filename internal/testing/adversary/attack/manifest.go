package attack

import (
	"crypto/ed25519"
	"slices"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/cohort/manifest"
)

// manifestAttacker certifies manifests from the reports of its choice.
type manifestAttacker struct {
	*target
	reports recentValues[snapshot.IndexProof]
	tallies recentValues[*tally]
}

func (a *manifestAttacker) observeRequest(request *message.HostRequest) {
	if request.Report != nil {
		a.reports.add(a.Now(), request.Report.Proof)
	}
	if m := request.Manifest; m != nil && m.Vote != nil && m.Sender >= 0 && m.Sender < len(a.Cohort.Members) {
		a.addVote(m)
	}
}

// findReport returns the last report of shard that arrived by until, or nil.
func (a *manifestAttacker) findReport(shard epoch.ShardID, until int64) *snapshot.IndexProof {
	for _, report := range slices.Backward(a.reports.listUntil(until)) {
		if report.Summary.Shard == shard {
			return &report
		}
	}
	return nil
}

func (a *manifestAttacker) proposeManifest(sender int, tactic Tactic) {
	var index snapshot.State
	var reports []snapshot.IndexProof
	for _, topic := range a.scope.ListManifestTopics() {
		var entries []snapshot.ManifestEntry
		for _, leaf := range a.Header.Layout.ListLeaves(topic) {
			report := a.findReport(leaf, a.Now()-tactic.Age)
			if report == nil {
				return
			}
			if tactic.Content == ForgedRecord {
				report.Summary.Count++
			}
			reports = append(reports, *report)
			entries = append(entries, report.ListEntries()...)
		}
		index = index.SetManifestUnder(a.Header, topic, entries)
	}
	timestamp := a.getSlot(tactic.SlotOffset)
	if len(reports) == 0 || timestamp < a.Header.ActivatesAt {
		return
	}
	tactic.IsIncomplete = false // a manifest has no flag
	checkpoint := snapshot.Checkpoint{Cohort: a.id, Timestamp: timestamp, Root: index.Root(), Kind: snapshot.KindManifest, IsVersion4: a.Header.HasVersion4()}
	a.tallies.add(a.Now(), a.newTally(sender, tactic, checkpoint))
	a.sendMessage(tactic.Recipients, &message.ManifestMessage{Sender: sender, Timestamp: timestamp, Proposal: manifest.BuildProposal(a.Header, a.scope.ListManifestTopics(), reports)})
}

func (a *manifestAttacker) addVote(vote *message.ManifestMessage) {
	for _, t := range a.tallies.values {
		if t.checkpoint.Timestamp != vote.Timestamp {
			continue
		}
		if certified := t.addVote(vote.Sender, vote.Vote.Signature, false); certified != nil {
			decision := &message.ManifestMessage{Sender: t.sender, Timestamp: vote.Timestamp, Decision: &certified.Multisignature}
			a.Schedule(t.tactic.CertificateDelay, func() { a.sendMessage(t.tactic.CertificateRecipients, decision) })
		}
	}
}

func (a *manifestAttacker) sendMessage(recipients Subset, m *message.ManifestMessage) {
	m.Cohort = a.id
	digest := m.ComputeDigest(a.Header.Network)
	m.Signature = ed25519.Sign(a.Keys[m.Sender].Identity, digest[:])
	a.SendHostRequest(m.Sender, a.selectRecipients(recipients), &message.HostRequest{Manifest: m})
}
