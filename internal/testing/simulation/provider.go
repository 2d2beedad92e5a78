package simulation

import (
	"cmp"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/rpc"
)

const (
	submitInterval = 400
	submitFanout   = 2
	// coordinatorTimeout is how long a provider submits only to coordinators.
	coordinatorTimeout = 3_000
)

// provider advertises, renews, withdraws and lapses at random.
type provider struct {
	simulation *simulation
	index      int
	topic      record.TopicID
	// location is the node whose side of a partition the provider shares.
	location    *node
	clockOffset int64
	// issued holds every record that the provider has signed, the latest last.
	issued   []snapshot.Entry
	signedAt int64
	// unsavedSince is when the provider began waiting for a receipt, or 0 if it has one.
	unsavedSince int64
	firstSavedAt int64
}

func (s *simulation) startProviders() {
	for index := range s.plan.TopicCount {
		s.topics = append(s.topics, codec.ComputeDigest("topic", s.plan.Seed, index))
	}
	for index := range s.plan.ProviderCount {
		p := &provider{
			simulation:  s,
			index:       index,
			topic:       s.topics[index%len(s.topics)],
			location:    drawElement(s.random, s.nodes...),
			clockOffset: s.drawClockOffset(),
		}
		s.providers = append(s.providers, p)
		s.schedule(s.latestHeader.ActivatesAt-s.now+drawBetween(s.random, 0, 5_000), p.issueRecord)
	}
}

func (p *provider) issueRecord() {
	s, parameters := p.simulation, &p.simulation.genesis.Parameters
	lease := drawElement(s.random, parameters.MinLease, parameters.MaxLease, parameters.MaxLease, 0)
	if s.plan.MeasuresDamage {
		lease = parameters.MaxLease
	}
	entry := s.directory.NewEntry(p.index, p.topic, s.now+p.clockOffset, lease)
	p.issued, p.signedAt = append(p.issued, entry), s.now
	if p.unsavedSince == 0 {
		p.unsavedSince = s.now
	}
	s.monitor.observeIssue(p, entry)
	s.recordEvent("record issued", "provider=%d issuedAt=%d lease=%d", p.index, entry.Record.IssuedAt()-startTime, lease)
	p.submitUntilSaved()
}

func (p *provider) submitUntilSaved() {
	s := p.simulation
	switch {
	case p.unsavedSince == 0:
		p.scheduleNextRecord()
	case s.now-p.signedAt > s.genesis.Parameters.MinLease/2:
		p.issueRecord()
	default:
		for range submitFanout {
			p.submitEntry(p.issued[len(p.issued)-1])
		}
		s.schedule(submitInterval, p.submitUntilSaved)
	}
}

// scheduleNextRecord replaces the saved record early, renews it on time or lets it lapse. Meanwhile
// a third party replays one of the provider's earlier records.
func (p *provider) scheduleNextRecord() {
	s, parameters := p.simulation, &p.simulation.genesis.Parameters
	maxDelay := drawElement(s.random, 3_000, 10_000, parameters.MinLease/2, 2*parameters.MaxLease)
	if s.plan.MeasuresDamage {
		maxDelay = parameters.MaxLease / 2
	}
	s.schedule(drawBetween(s.random, maxDelay/2, maxDelay), p.issueRecord)
	replayed := drawElement(s.random, p.issued...)
	s.schedule(drawBetween(s.random, 0, maxDelay), func() { p.submitEntry(replayed) })
}

func (p *provider) submitEntry(entry snapshot.Entry) {
	s := p.simulation
	header := s.getActiveHeader()
	if known := p.location.disk.latestGeneration; known > 0 && known < header.Generation && !s.network.canReach(nil, p.location) {
		header = s.directory.FindHeader(known)
	}
	members := s.members[findOwner(header, entry)]
	if s.now-p.signedAt < coordinatorTimeout {
		members = members[:min(len(members), epoch.CoordinatorCount)]
	}
	server := drawElement(s.random, members...)
	request := rpc.Submit.EncodeRequest(p.location.encoder, &message.SubmitRequest{Generation: header.Generation, Registration: entry.Registration()})
	s.sendRequest(p.location, server.Address, request, 0, func(frame []byte) {
		if response, err := rpc.Submit.DecodeResponse(frame); err == nil && response.Receipt != nil && p.unsavedSince != 0 {
			p.acceptReceipt(response.Receipt, server)
		}
	})
}

func (p *provider) acceptReceipt(receipt *snapshot.Receipt, server *node) {
	s, checkpoint := p.simulation, &receipt.Index.Certificate.Checkpoint
	cohort := s.directory.FindCohort(checkpoint.Cohort)
	if cohort == nil || checkpoint.IsProvisional() {
		return
	}
	saved, err := receipt.Verify(s.directory.FindHeader(checkpoint.Cohort.Generation), cohort)
	if err != nil {
		if server.liar == nil {
			s.reportViolation("honest response rejected", "receipt of node=%d: %v", server.index, err)
		}
		return
	}
	s.monitor.checkReceipt(checkpoint, saved)
	if latest := p.issued[len(p.issued)-1].Record; saved.Provider() == latest.Provider() && saved.IssuedAt() == latest.IssuedAt() {
		s.recordEvent("receipt", "provider=%d issuedAt=%d", p.index, saved.IssuedAt()-startTime)
		s.result.SaveLatencies = append(s.result.SaveLatencies, s.now-p.unsavedSince)
		p.unsavedSince = 0
		p.firstSavedAt = cmp.Or(p.firstSavedAt, s.now)
	}
}
