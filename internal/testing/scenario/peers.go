package scenario

import (
	"cmp"
	"crypto/ed25519"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
)

// Peer is the schedule of one peer.
type Peer struct {
	// Index is the peer's index in the result of PlanPeers.
	Index       int
	Faulty      bool
	Unreachable bool
	// Join and Leave bound the peer's lifetime. Leave is Never if it outlasts the run.
	Join, Leave   time.Duration
	ClockOffset   time.Duration
	Registrations []Registration
	// FloodedTopic is the topic whose writes the peer floods, or empty.
	FloodedTopic string

	// The peer's position in skewTopic must start with skewPrefix.
	skewTopic  record.TopicID
	skewPrefix string
}

// Registration is an interval during which a peer provides a topic.
type Registration struct {
	Topic string
	// Withdraw is Never if the peer provides the topic until it leaves.
	Advertise, Withdraw time.Duration
	Lease               time.Duration
}

// PlanPeers returns every peer of the run in the order of joining: the initial peers, then those
// that replace departed ones.
func (s *Scenario) PlanPeers() []Peer {
	roles := s.planRoles()
	s.assignRegistrations(roles)
	random := s.NewRandom("churn")
	var peers []Peer
	for _, role := range roles {
		// A peer that is online at a random instant has a residual lifetime whose tail index is
		// lower by one. Starting from it keeps the departure rate constant throughout the run.
		join, leave := role.Join, s.Churn.drawLifetime(random, s.Churn.ParetoShape-1)
		for Duration(leave) < s.Timing.Duration {
			peers = append(peers, role.restrictLifetime(join, leave))
			join, leave = leave, leave+s.Churn.drawLifetime(random, s.Churn.ParetoShape)
		}
		peers = append(peers, role.restrictLifetime(join, Never))
	}
	slices.SortStableFunc(peers, func(a, b Peer) int { return cmp.Compare(a.Join, b.Join) })
	for index := range peers {
		peers[index].Index = index
		peers[index].ClockOffset = s.DrawClockOffset("peer", index)
	}
	return peers
}

// planRoles returns the peers of a run without churn.
func (s *Scenario) planRoles() []Peer {
	roles := make([]Peer, s.PeerCount+s.UnreachablePeerCount)
	for index := range roles {
		roles[index] = Peer{Faulty: IsSelected(index, s.Liars.Fraction), Unreachable: index >= s.PeerCount}
	}
	s.NewRandom("roles").Shuffle(len(roles), func(i, j int) { roles[i], roles[j] = roles[j], roles[i] })
	for index := range roles {
		roles[index].Join = spreadEvenly(-s.Timing.GetSetupDuration(), s.Timing.Join, index, len(roles))
	}
	return roles
}

// restrictLifetime returns the peer that has the role p from join to leave.
func (p *Peer) restrictLifetime(join, leave time.Duration) Peer {
	restricted := *p
	restricted.Join, restricted.Leave, restricted.Registrations = join, leave, nil
	for _, registration := range p.Registrations {
		if registration.Advertise >= leave || registration.Withdraw <= join {
			continue
		}
		registration.Advertise = max(registration.Advertise, join)
		if registration.Withdraw >= leave {
			registration.Withdraw = Never
		}
		restricted.Registrations = append(restricted.Registrations, registration)
	}
	return restricted
}

// drawLifetime draws from a Pareto type II distribution. Its scale makes the mean lifetime at
// shape=ParetoShape equal to one hour divided by HourlyFraction.
func (c Churn) drawLifetime(random *rand.Rand, shape float64) time.Duration {
	if c.HourlyFraction == 0 {
		return Never
	}
	scale := (c.ParetoShape - 1) * time.Hour.Seconds() / c.HourlyFraction
	return convertSeconds(scale * math.Expm1(random.ExpFloat64()/shape))
}

// DrawClockOffset returns the clock offset of the peer or seeker that role and indexes identify.
func (s *Scenario) DrawClockOffset(role string, indexes ...int) time.Duration {
	if len(s.ClockOffsets) == 0 {
		return 0
	}
	remaining := s.NewRandom("clock/"+role, indexes...).Float64()
	for _, entry := range s.ClockOffsets {
		if remaining -= entry.Fraction; remaining < 0 {
			return time.Duration(entry.Offset)
		}
	}
	return 0
}

// DeriveKey returns the identity key of peer. Anyone who has the scenario can derive it.
func (s *Scenario) DeriveKey(peer *Peer) ed25519.PrivateKey {
	for attempt := 0; ; attempt++ {
		seed := s.DeriveSeed("identity", peer.Index, attempt)
		key := ed25519.NewKeyFromSeed(seed[:])
		position := epoch.ComputePosition(peer.skewTopic, record.GetPublicKey(key))
		if epoch.GetPrefix(position, len(peer.skewPrefix)).String() == peer.skewPrefix {
			return key
		}
	}
}
