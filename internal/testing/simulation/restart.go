package simulation

import (
	"fmt"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/registration"
)

const (
	resolveInterval = 500
	// directoryTimeout is that of a node.
	directoryTimeout = 9_000
)

// providerDisk models the file of a topic. A content's capacity identifies its request, and is 0 for a withdrawal.
type providerDisk struct {
	registration.Disk
	saved, request *record.Content
}

// restartingProvider is a provider that crashes, sometimes returns with an old disk, and then drives the shipped registration.Resolver.
type restartingProvider struct {
	*provider
	restart        registration.Resolver
	saved, request *record.Content
	// applied is the content that the registration has received.
	applied                 *record.Content
	isRequestStored, isDown bool
	startedAt               int64
	lastCapacity            uint64
	// disks holds every state that the disk has had at a request or a crash, oldest first.
	disks []providerDisk
	// provableVersion is the highest version that the network has shown to this run.
	provableVersion int64
}

func (s *simulation) startRestartingProviders() {
	for range s.plan.RestartingProviderCount {
		p := &restartingProvider{provider: s.addProvider(drawElement(s.random, s.topics...))}
		p.onSignature, p.onConfirmation = p.observeSignature, p.observeConfirmation
		s.schedule(drawBetween(s.random, 0, 10_000), func() {
			p.submitRequest(p.lease)
			p.scheduleAction()
			p.resolvePeriodically()
		})
	}
}

func (p *restartingProvider) getLocalTime() int64 { return p.simulation.now + p.clockOffset }

// scheduleAction schedules the next request or crash of a running provider.
func (p *restartingProvider) scheduleAction() {
	s := p.simulation
	s.schedule(drawBetween(s.random, 2*epoch.ClockAllowance, drawElement[int64](s.random, 4_000, 20_000)), func() {
		if s.random.IntN(2) == 0 {
			p.submitRequest(drawElement(s.random, p.lease, p.lease, 0))
			p.scheduleAction()
			return
		}
		p.storeDisk()
		p.stop()
		p.isDown = true
		s.schedule(drawElement(s.random, 2*epoch.ClockAllowance, 10_000, s.plan.MaxLease+2*snapshot.RetentionMargin), p.start)
	})
}

func (p *restartingProvider) storeDisk() {
	disk := providerDisk{p.restart.Disk, p.saved, p.request}
	if p.request != nil {
		disk.Known = max(disk.Known, p.request.ChangedAt)
	}
	p.disks = append(p.disks, disk)
}

func (p *restartingProvider) submitRequest(lease int64) {
	p.setRequest(max(p.getLocalTime(), p.restart.Known+1), lease)
	p.storeDisk()
}

func (p *restartingProvider) setRequest(version, lease int64) {
	p.request, p.isRequestStored = &record.Content{ChangedAt: version, ExpiresAt: lease}, false
	if lease == 0 {
		p.saved, p.restart.Saved, p.restart.Unverified = nil, version, 0
	} else {
		p.lastCapacity++
		p.request.Capacity = p.lastCapacity
	}
	p.applyContent()
}

func (p *restartingProvider) start() {
	s := p.simulation
	index := drawElement(s.random, len(p.disks)-1, s.random.IntN(len(p.disks)))
	disk := p.disks[index]
	s.recordEvent("provider restart", "provider=%d disk=%d of %d", p.index, index+1, len(p.disks))
	p.restart, p.saved, p.request = registration.Resolver{Disk: disk.Disk}, disk.saved, disk.request
	p.applied, p.isRequestStored, p.startedAt, p.provableVersion = nil, true, p.getLocalTime(), 0
	p.isDown = false
	p.restart.Resume()
	p.resetRegistration()
	p.scheduleAction()
}

func (p *restartingProvider) collectFacts() registration.Facts {
	now, hasStoredRequest := p.getLocalTime(), p.request != nil && p.isRequestStored
	return registration.Facts{
		Now: now, StartedAt: p.startedAt, MaxLease: p.simulation.plan.MaxLease,
		HasSaved: p.saved != nil, HasAdvertisement: p.saved != nil || hasStoredRequest && p.request.Capacity > 0,
		HasStoredRequest: hasStoredRequest, HasNewRequest: p.request != nil && !p.isRequestStored,
		HasDirectoryTimedOut: now >= p.startedAt+directoryTimeout, HasWriteHistory: true, TicketExpiresAt: now + 1,
	}
}

// resolvePeriodically answers the resolver's questions from the ground truth, if the provider can reach their source.
func (p *restartingProvider) resolvePeriodically() {
	s := p.simulation
	s.schedule(resolveInterval, p.resolvePeriodically)
	if p.isDown {
		return
	}
	if p.restart.NeedsCohort() {
		p.readOwnRecord()
	}
	if p.restart.NeedsDirectory() && p.restart.State() != registration.StateReadingCohort && s.directory.isReachableFrom(p.endpoint) && p.getLocalTime() >= p.startedAt+2*blockInterval {
		times := s.directory.ledger.FindWriteTimes(record.GetPublicKey(p.key), p.history.topic)
		if times.GetLatest() > p.restart.ActiveAt {
			p.provableVersion = max(p.provableVersion, times.GetLatest())
		}
		p.restart.ObserveDirectory(message.WriteHistory{WriteTimes: times})
	}
	previous := p.restart.State()
	p.applyEffects(p.restart.Advance(p.collectFacts()), nil)
	if state := p.restart.State(); state != previous {
		s.recordEvent(fmt.Sprint("provider state ", state), "provider=%d versions=%+v", p.index, p.restart.Disk)
	}
	p.applyContent()
}

func (p *restartingProvider) readOwnRecord() {
	s := p.simulation
	header := s.directory.findActiveHeader()
	if header == nil {
		return
	}
	owner := s.monitor.cohorts[header.FindOwner(header.Layout.FindShard(p.history.topic, p.history.position))]
	if len(owner.certified) == 0 || !s.network.canReach(drawElement(s.random, owner.nodes...).endpoint, p.endpoint) {
		return
	}
	latest := owner.certified[len(owner.certified)-1]
	if !latest.IsReadable() {
		return
	}
	var own *registration.OwnRecord
	var adopted *record.Content
	if held, _ := latest.findRecord(p.history); held != nil {
		own, adopted = &registration.OwnRecord{Record: *held}, &record.Content{ChangedAt: held.ChangedAt(), ExpiresAt: held.Lease(), Capacity: held.Capacity()}
		own.MatchesSaved, own.MatchesRequest = p.saved != nil && p.saved.Capacity == held.Capacity(), p.request != nil && p.request.Capacity == held.Capacity()
		p.provableVersion = max(p.provableVersion, held.ChangedAt())
	}
	effects, _ := p.restart.ObserveRecord(p.collectFacts(), own, &snapshot.ManifestEntry{Timestamp: latest.Timestamp, HasGap: latest.HasGap, Cohort: owner.id})
	if p.applyEffects(effects, adopted); own != nil && p.saved != nil && p.saved.Capacity == own.Capacity() {
		p.registration.SetListed(own.Record)
	}
}

func (p *restartingProvider) applyEffects(effects registration.Effects, adopted *record.Content) {
	if effects.DropsSaved || effects.AdoptsRecord && adopted.Capacity == 0 {
		p.saved = nil
	} else if effects.AdoptsRecord && (p.request == nil || p.request.Capacity > 0 || effects.DropsRequest && p.isRequestStored) {
		p.saved = adopted
		p.simulation.recordEvent("provider adopts record", "provider=%d capacity=%d", p.index, adopted.Capacity)
	}
	if effects.DropsRequest && p.isRequestStored {
		p.request = nil
	}
	if effects.WithdrawsAt > 0 {
		p.setRequest(effects.WithdrawsAt, 0)
	}
}

// applyContent gives the registration the content that the resolver's state allows.
func (p *restartingProvider) applyContent() {
	var content *record.Content
	switch state := p.restart.State(); {
	case p.request != nil && (!p.isRequestStored || state.PublishesRequests()):
		content = p.request
	case state.PublishesSaved():
		content = p.saved
	}
	if content == nil || content == p.applied {
		return
	}
	if content.Capacity == 0 {
		p.history.stopTrying()
	}
	p.applied, p.content, p.isStopped = content, *content, false
	if p.restart.State() != registration.StateCurrent && content.Capacity > 0 && (content == p.saved || p.isRequestStored) {
		p.content.Flags = record.FlagUnconfirmed
	}
	requireSuccess(p.registration.SetContent(p.content))
	p.requestTicket()
}

// observeSignature requires that the provider undoes no write that the network has shown to it.
func (p *restartingProvider) observeSignature(signed record.Record) {
	s, version := p.simulation, signed.ChangedAt()
	p.restart.ObserveSignature(version, signed.IssuedAt())
	if !signed.IsWithdrawal() && p.applied.ChangedAt < p.provableVersion {
		s.reportViolation("restart", "provider=%d publishes version=%d, although the network has shown version=%d", p.index, p.applied.ChangedAt-startTime, p.provableVersion-startTime)
	}
	p.restart.Changed = max(p.restart.Changed, version)
	if p.restart.State() == registration.StateCurrent && s.directory.isReachableFrom(p.endpoint) {
		s.directory.reportWrite(p.key, signed)
	}
}

func (p *restartingProvider) observeConfirmation(confirmation *registration.Confirmation) {
	if p.request == nil || confirmation.Record.ChangedAt() != p.request.ChangedAt {
		return
	}
	if !p.isRequestStored {
		p.restart.Confirm()
	}
	if p.request.Capacity > 0 {
		p.saved, p.restart.Saved = p.request, p.request.ChangedAt
	}
	p.request = nil
}
