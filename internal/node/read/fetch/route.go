package fetch

import (
	"net/netip"
	"slices"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/network/rpc"
)

const (
	// pinRaceWidth servers are asked for a snapshot at once. With 20% liars all of them withhold
	// in 0.8% of lookups, which then take one hedge delay longer.
	pinRaceWidth = 3
	// provenRaceWidth applies if one of the servers has supplied records before. It fails in about 2%
	// of lookups, mostly by packet loss, so both do in 0.4%.
	provenRaceWidth = 2
	// pinCandidateCount servers are drawn per lookup. All of them lie with probability 0.2^12 = 4e-9.
	pinCandidateCount = 12
	// replicaHintLifetime is how long a reported replica count is used: three typical lookup intervals.
	replicaHintLifetime = 2 * time.Minute
)

// route lists the servers to ask for a snapshot.
type route struct {
	basis routeBasis
	// servers are expected to hold the snapshot, and unless the topic is split and read directly, its records.
	servers []netip.AddrPort
	// raceWidth servers are asked at once.
	raceWidth int
	// drawn holds those of them that were chosen at random.
	drawn []netip.AddrPort
	// backups hold the snapshot but not the records.
	backups []netip.AddrPort
	// serverCount is the size of the set that servers was drawn from. It includes replicaCount replicas.
	serverCount  int
	replicaCount int
	// needsDescriptor is set if the client probably lacks the current header or descriptor.
	needsDescriptor bool
}

// routeBasis identifies what the client knew when it planned a route.
type routeBasis struct {
	header *epoch.Header
	cohort *epoch.Cohort
	// referral is the first reported member of a cohort whose descriptor is missing.
	referral netip.AddrPort
}

func (s *pinSearch) getRouteBasis() (basis routeBasis) {
	c := s.client
	now := c.Now()
	active := c.config.Resolver.GetActiveHeader(now)
	if basis.header = c.config.Resolver.GetReadHeader(now); basis.header == nil || active == nil {
		return routeBasis{}
	}
	// Retries alternate between the generations of a handover.
	if s.passIndex%2 == 1 {
		basis.header = active
	}
	basis.cohort = c.getRootCohort(basis.header, s.topic)
	if members := c.config.Resolver.GetReferrals(basis.header, FindRootCohort(basis.header, s.topic)); basis.cohort == nil && len(members) > 0 {
		basis.referral = members[0]
	}
	return basis
}

// planRoute replaces the route and its queue, and reports whether there is any server to ask.
func (s *pinSearch) planRoute() bool {
	c, basis := s.client, s.getRouteBasis()
	s.route, s.queue = route{basis: basis, raceWidth: pinRaceWidth}, nil
	if basis.header == nil {
		return false
	}
	members := c.config.Resolver.GetReferrals(basis.header, FindRootCohort(basis.header, s.topic))
	if basis.cohort != nil {
		members = ListReadMembers(basis.cohort)
	}
	replicas := s.listReplicas(basis.header)
	if len(replicas) > 0 && basis.header.Layout.IsSplit(epoch.GetRootShard(s.topic)) {
		s.route.backups = c.reputation.orderServers(sampleAddresses(pinCandidateCount, members, nil))
		members = nil
	}
	s.route.serverCount, s.route.replicaCount = len(members)+len(replicas), len(replicas)
	if basis.cohort == nil && len(members) > 0 { // Referrals are a sample of the whole cohort.
		s.route.serverCount = epoch.CountReadMembers(min(c.config.Genesis.Parameters.CohortSize, basis.header.RosterSize)) + len(replicas)
	}
	s.route.needsDescriptor = basis.cohort == nil || c.Now() > basis.header.ActivatesAt+c.config.Genesis.Parameters.EpochDuration

	// One proven server joins the race. The others are random, which spreads the load evenly.
	reliable := c.reputation.listReliable()
	var proven []netip.AddrPort
	if i := slices.IndexFunc(reliable, func(a netip.AddrPort) bool { return slices.Contains(replicas, a) || slices.Contains(members, a) }); i >= 0 {
		proven, s.route.raceWidth = reliable[i:i+1], provenRaceWidth
	}
	s.route.servers = joinAddresses(proven, c.reputation.orderServers(sampleAddresses(pinCandidateCount, members, replicas)))
	s.route.drawn = s.route.servers[len(proven):min(s.route.raceWidth, len(s.route.servers))]
	s.queue = s.route.buildQueue(joinAddresses(proven, reliable))
	if basis.cohort == nil && len(s.holders) > 0 { // The first request of each wave asks for the descriptor.
		raceCount := min(s.route.raceWidth, len(s.queue))
		s.queue = joinAddresses(s.holders[:1], s.queue[:raceCount], s.holders[1:min(3, len(s.holders))], s.queue)
		s.route.raceWidth++
	}
	if s.passIndex%2 == 1 {
		s.queue = joinAddresses(s.route.backups, s.queue)
	}
	return len(s.queue) > 0
}

// buildQueue orders the route's servers. Backups, and referrers if needed, alternate with the
// servers after the first race, so that the failure of one whole group costs one hedge delay.
func (r *route) buildQueue(referrers []netip.AddrPort) []netip.AddrPort {
	if !r.needsDescriptor {
		referrers = nil
	}
	raceCount := min(r.raceWidth, len(r.servers))
	queue := slices.Clone(r.servers[:raceCount])
	for i := range pinCandidateCount {
		for _, group := range [...][]netip.AddrPort{r.servers[raceCount:], r.backups, referrers} {
			if i < len(group) {
				queue = append(queue, group[i])
			}
		}
	}
	return joinAddresses(queue)
}

// listReplicas returns the peers that should be following the topic under header. Pools change
// slowly, so the descriptor of an earlier epoch substitutes for a missing one.
func (s *pinSearch) listReplicas(header *epoch.Header) []netip.AddrPort {
	if s.client.config.Options.Route != RouteReplica {
		return nil
	}
	cohort := s.client.getRootCohort(header, s.topic)
	if cohort == nil {
		for _, cached := range slices.Backward(s.client.config.Resolver.ListHeaders()) {
			if cohort == nil && cached.Layout.CohortCount == header.Layout.CohortCount {
				cohort = s.client.getRootCohort(cached, s.topic)
			}
		}
	}
	if cohort == nil {
		return nil
	}
	replicaCount := CountBaseReplicas(&s.client.config.Genesis.Parameters, &header.Layout, cohort, s.topic)
	if s.previous != nil && time.Since(s.previous.pinnedAt) < replicaHintLifetime {
		replicaCount = max(replicaCount, s.previous.replicaCount)
	}
	if s.passIndex > 0 && rpc.IsOverload(s.lastErr) { // Members that cannot answer have recruited replicas.
		replicaCount = max(replicaCount, len(cohort.Members))
	}
	return ListReplicas(cohort, s.topic, replicaCount)
}

// assignServers sets the order in which servers are asked for the records of pin, which winner supplied.
func (s *pinSearch) assignServers(pin *Pin, winner *offer) {
	c := s.client
	var members, replicas []netip.AddrPort
	if len(pin.Proof.Summary.Manifest) == 0 {
		members = ListReadMembers(pin.Cohort)
	}
	if c.config.Options.Route == RouteReplica {
		pin.replicaCount = max(winner.replicaCount, CountBaseReplicas(&c.config.Genesis.Parameters, &pin.Header.Layout, pin.Cohort, s.topic))
		replicas = ListReplicas(pin.Cohort, s.topic, pin.replicaCount)
	}
	wereServersSilent := s.dropSilentServers(winner)
	raced := slices.DeleteFunc(slices.Clone(s.route.servers), func(server netip.AddrPort) bool {
		return !slices.Contains(s.candidates, server) || !slices.Contains(members, server) && !slices.Contains(replicas, server)
	})
	others := c.reputation.orderServers(sampleAddresses(pinCandidateCount, members, replicas))
	// A busy winner passes the fetch to random replicas. The raced servers follow in either case,
	// so a false hint costs two hedges.
	first := c.reputation.orderServers(sampleAddresses(pinCandidateCount, replicas, nil))
	if first = first[:min(pinRaceWidth, len(first))]; len(others) > 0 && (winner.servesRecords || len(replicas) == 0) {
		first, winner.servesRecords = []netip.AddrPort{winner.server}, true
	}
	if !winner.servesRecords && len(replicas) > 0 {
		c.reputation.forgetServer(winner.server)
	}
	pin.plan = planFetch(winner, wereServersSilent)
	pin.servers, pin.contacted = joinAddresses(first, raced, others), slices.Clone(s.candidates)
}
