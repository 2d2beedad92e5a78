package authority

import (
	"context"
	"fmt"
	"log/slog"
	"net/netip"
	"slices"
	"sync"
	"time"

	"example.com/cohortnet/internal/authority/ledger"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node/discovery/enrollment"
	"example.com/cohortnet/internal/node/discovery/resolver"
	"example.com/cohortnet/internal/node/health"
)

// assignment holds the seats and replica slots of one address in one header.
type assignment struct {
	seats    []int
	replicas []message.ReplicaSlot
}

// generation is a published header. It is immutable.
type generation struct {
	signed epoch.SignedHeader
	digest merkle.Hash
	// nextDifference applies to the previous header, and recentDifference to all recent ones. Both are nil if there is no base.
	nextDifference, recentDifference *epoch.HeaderDifference
	assignments                      map[netip.AddrPort]assignment
}

// buildAnnouncement omits the header.
func (g *generation) buildAnnouncement(recipient netip.AddrPort) message.Announcement {
	assigned := g.assignments[recipient]
	return message.Announcement{Generation: g.signed.Header.Generation, Seats: assigned.seats, Replicas: assigned.replicas}
}

// publisher serves the ledger's headers and descriptors, and tells peers of their assignments.
type publisher struct {
	client   *rpc.Client
	resolver *resolver.Resolver
	// publishedGeneration belongs to publishHeaders. The resolver can hold a later header, which a peer reported.
	publishedGeneration uint64
	// activationPath is the file of saveActivation.
	activationPath string
	// cohorts holds the health of the published cohorts, if MonitorCohorts runs.
	cohorts health.CohortMonitor

	mutex       sync.RWMutex
	generations []*generation // the most recent ones, ascending
}

func newPublisher(genesis *epoch.Genesis, client *rpc.Client, mux *rpc.Mux, logger *slog.Logger) *publisher {
	// The ledger decides what is published. Its latest header can precede the last replacement of the genesis file.
	first := *genesis
	first.Replacements = nil
	return &publisher{client: client, resolver: resolver.New(resolver.Config{Genesis: &first, Now: time.Now, Mux: mux, Logger: logger})}
}

// publishHeaders follows the ledger until ctx ends.
func (a *Authority) publishHeaders(ctx context.Context) {
	for {
		committed := a.engine.Committed()
		a.engine.ViewLedger(func(l *ledger.Ledger) {
			a.publishNewHeaders(ctx, l)
			a.publishReportedHeader(l)
		})
		select {
		case <-ctx.Done():
			return
		case <-committed:
		}
	}
}

func (a *Authority) publishNewHeaders(ctx context.Context, l *ledger.Ledger) {
	p, latest := a.publisher, l.GetLatestHeader()
	if latest == nil || latest.Generation <= p.publishedGeneration || a.engine.IsSuperseded(l) {
		return
	}
	for _, signed := range l.Headers() {
		if signed.Header.Generation <= p.publishedGeneration {
			continue
		}
		if err := p.addGeneration(signed, l.GetDescriptors(&signed.Header)); resolver.IsOtherHistory(err) {
			a.config.Logger.Warn("header not published", "error", err)
		} else if err != nil {
			panic(fmt.Sprintf("directory: the ledger produced an invalid header: %v", err))
		} else if err := p.saveActivation(&signed); err != nil {
			a.config.Logger.Warn("activation header not stored", "error", err)
		}
	}
	p.publishedGeneration = latest.Generation
	lead := time.Until(time.UnixMilli(latest.ActivatesAt))
	a.config.Logger.Info("header published", "generation", latest.Generation, "epoch", latest.Epoch, "roster_size", latest.RosterSize,
		"cohort_count", latest.Layout.CohortCount, "split_count", len(latest.Layout.Splits), "max_stripe_count", latest.GetMaxStripeCount(),
		"max_cohort_units", slices.Max(l.ListCohortLoads()), "lead", lead.Round(time.Millisecond))
	if size := latest.GetMinCohortSize(); size < latest.Parameters.CohortSize {
		a.config.Logger.Warn("too few reachable hosts: cohorts are smaller than cohort_size and tolerate fewer liars",
			"seat_count", size, "cohort_size", latest.Parameters.CohortSize)
	}
	if index := a.signer.FindIndex(l); index >= 0 && lead > -maxAnnouncementAge && len(p.getGenerations()) > 0 {
		authorities, generations := l.Authorities(), p.getGenerations()
		a.goroutines.Go(func() {
			p.sendAnnouncements(ctx, generations[len(generations)-1], listRecipients(generations, authorities, index))
		})
	}
}

func (p *publisher) getGenerations() []*generation {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	return p.generations
}

func (p *publisher) addGeneration(signed epoch.SignedHeader, descriptors [][]byte) error {
	header, err := p.resolver.AddHeader(&signed)
	if err != nil {
		return err
	}
	assignments := make(map[netip.AddrPort]assignment)
	for index, encoded := range descriptors {
		cohort, err := p.resolver.AddDescriptor(header, index, encoded)
		if err != nil {
			return err
		}
		for _, member := range cohort.Members {
			assigned := assignments[member.Address]
			assigned.seats = slices.Compact(append(assigned.seats, index)) // two keys can share an address
			assignments[member.Address] = assigned
		}
		for slot, address := range cohort.Replicas {
			assigned := assignments[address]
			assigned.replicas = append(assigned.replicas, message.ReplicaSlot{Cohort: index, Slot: slot})
			assignments[address] = assigned
		}
	}
	added := &generation{signed: signed, digest: p.resolver.GetView(header.Generation).GetDigest(), assignments: assignments}
	if bases := p.listBases(header); len(bases) > 0 {
		added.nextDifference, added.recentDifference = signed.ComputeDifference(bases[len(bases)-1]), signed.ComputeDifference(bases...)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.generations = append(p.generations, added)
	p.generations = p.generations[max(len(p.generations)-enrollment.MaxAnnouncementCount, 0):]
	return nil
}

// listBases returns, in ascending order, the headers that can be the latest of a peer that has polled within
// maxBaseAge. It stops at a barrier, because a peer's earlier header can belong to another history.
func (p *publisher) listBases(header *epoch.Header) (bases []*epoch.Header) {
	for next := header; header.HasSections && !next.IsBarrier() && next.ActivatesAt >= header.ActivatesAt-maxBaseAge.Milliseconds(); {
		base := p.resolver.GetSignedHeader(next.Generation - 1)
		if base == nil {
			break
		}
		next = &base.Header
		bases = append(bases, next)
	}
	slices.Reverse(bases)
	return bases
}

// attachHeader adds the shortest form of g's header for a peer whose latest one has cachedGeneration.
func (g *generation) attachHeader(announcement *message.Announcement, cachedGeneration uint64) {
	for _, difference := range [...]*epoch.HeaderDifference{g.nextDifference, g.recentDifference} {
		if difference != nil && difference.HasBase(cachedGeneration) {
			announcement.Difference = difference
			return
		}
	}
	announcement.Header = &g.signed
}

// hasNewReplicaSlot reports whether recipient is in the pool of a cohort that was created after knownGeneration.
func (g *generation) hasNewReplicaSlot(recipient netip.AddrPort, knownGeneration uint64) bool {
	return slices.ContainsFunc(g.assignments[recipient].replicas, func(slot message.ReplicaSlot) bool {
		return knownGeneration < g.signed.Header.Cohorts[slot.Cohort].Generation
	})
}

// listAnnouncements covers, of the generations after request.KnownGeneration, those in which recipient has a
// seat, and those with a new replica slot that are not superseded at time now. A peer without a role
// obtains its headers from other peers.
func (p *publisher) listAnnouncements(recipient netip.AddrPort, request *message.CheckInRequest, now time.Time) (announcements []message.Announcement) {
	generations, baseGeneration := p.getGenerations(), request.CachedGeneration
	if !request.Versions.Contains(epoch.Version4) {
		baseGeneration = 0
	}
	for i, g := range generations {
		announcement := g.buildAnnouncement(recipient)
		isSuperseded := i+1 < len(generations) && generations[i+1].signed.Header.ActivatesAt < now.UnixMilli()
		isNeeded := len(announcement.Seats) > 0 || !isSuperseded && g.hasNewReplicaSlot(recipient, request.KnownGeneration)
		if !isNeeded || announcement.Generation <= request.KnownGeneration {
			continue
		}
		if announcement.Generation > request.CachedGeneration {
			g.attachHeader(&announcement, baseGeneration)
			if baseGeneration > 0 {
				baseGeneration = announcement.Generation // The peer takes the announcements in order.
			}
		}
		announcements = append(announcements, announcement)
	}
	return announcements
}
