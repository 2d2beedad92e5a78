package scenario

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/cohortnet/internal/format/record"
)

// FindTopicGroup returns the group with the given name, or nil.
func (s *Scenario) FindTopicGroup(name string) *TopicGroup {
	for index := range s.Topics {
		if s.Topics[index].Name == name {
			return &s.Topics[index]
		}
	}
	return nil
}

// ListTopics returns the names of the group's topics, by rank.
func (g *TopicGroup) ListTopics() []string {
	if g.TopicCount == 1 {
		return []string{g.Name}
	}
	names := make([]string, g.TopicCount)
	for index := range names {
		names[index] = fmt.Sprintf("%s-%d", g.Name, index+1)
	}
	return names
}

// populationChange is the arrival or the withdrawal of one provider, or both.
type populationChange struct {
	at                time.Duration
	withdraw, arrival bool
}

// listChanges returns the group's changes during the measured interval, in time order.
func (g *TopicGroup) listChanges(duration Duration) []populationChange {
	var changes []populationChange
	previous := PopulationPoint{ProviderCount: g.ProviderCount}
	for _, next := range g.Population {
		growth := next.ProviderCount - previous.ProviderCount
		count := max(growth, -growth)
		for index := range count {
			at := spreadEvenly(time.Duration(previous.At), next.At-previous.At, index, count)
			changes = append(changes, populationChange{at: at, withdraw: growth < 0, arrival: growth > 0})
		}
		previous = next
	}
	turnoverCount := int(g.TurnoverPerSecond * duration.Seconds())
	for index := range turnoverCount {
		changes = append(changes, populationChange{at: spreadEvenly(0, duration, index, turnoverCount), withdraw: true, arrival: true})
	}
	slices.SortStableFunc(changes, func(a, b populationChange) int { return cmp.Compare(a.at, b.at) })
	return changes
}

// providerPool tracks which peers provide a topic of one group.
type providerPool struct {
	scenario *Scenario
	group    *TopicGroup
	random   *rand.Rand
	leases   distribution
	// idle holds a queue of the other peers for each value of Peer.Faulty.
	idle   map[bool][]*Peer
	active []*Peer
	// arrivalCounts is the number of registrations so far, by topic.
	arrivalCounts map[string]int
}

func (s *Scenario) assignRegistrations(roles []Peer) {
	registrationStart := time.Duration(s.Timing.Join) - s.Timing.GetSetupDuration()
	for groupIndex := range s.Topics {
		group := &s.Topics[groupIndex]
		pool := s.newProviderPool(groupIndex, roles)
		topics := group.ListTopics()
		sizes := newZipfDistribution(len(topics), group.ZipfExponent)
		for order, index := range pool.random.Perm(group.ProviderCount) {
			topic := topics[sizes.findQuantile((float64(index)+0.5)/float64(group.ProviderCount))]
			pool.addProvider(topic, spreadEvenly(registrationStart, s.Timing.Registration, order, group.ProviderCount))
		}
		for _, change := range group.listChanges(s.Timing.Duration) {
			if change.withdraw && !pool.withdrawProvider(change.at) {
				continue
			}
			if change.arrival {
				pool.addProvider(topics[sizes.drawIndex(pool.random)], change.at)
			}
		}
	}
}

// newProviderPool queues roles in random order, those with the fewest registrations first.
func (s *Scenario) newProviderPool(groupIndex int, roles []Peer) *providerPool {
	pool := &providerPool{
		scenario: s, group: &s.Topics[groupIndex], random: s.NewRandom("providers", groupIndex),
		leases: newDistribution(len(s.Leases), func(index int) float64 { return s.Leases[index].Weight }),
		idle:   map[bool][]*Peer{}, arrivalCounts: map[string]int{},
	}
	order := pool.random.Perm(len(roles))
	slices.SortStableFunc(order, func(a, b int) int { return len(roles[a].Registrations) - len(roles[b].Registrations) })
	for _, index := range order {
		role := &roles[index]
		pool.idle[role.Faulty] = append(pool.idle[role.Faulty], role)
	}
	return pool
}

func (p *providerPool) addProvider(topic string, at time.Duration) {
	faulty := IsSelected(p.arrivalCounts[topic], p.scenario.Liars.Fraction)
	if len(p.idle[faulty]) == 0 {
		faulty = !faulty
	}
	role := p.idle[faulty][0]
	p.idle[faulty] = p.idle[faulty][1:]
	p.active = append(p.active, role)
	p.arrivalCounts[topic]++

	lease := time.Duration(p.scenario.Leases[p.leases.drawIndex(p.random)].Duration)
	if faulty && p.scenario.Liars.Lease != 0 {
		lease = time.Duration(p.scenario.Liars.Lease)
	}
	role.Registrations = append(role.Registrations, Registration{Topic: topic, Advertise: at, Withdraw: Never, Lease: lease})
	if p.group.Floods {
		role.FloodedTopic = topic
	}
	if skew := p.group.KeySkew; p.random.Float64() < skew.Fraction && role.skewPrefix == "" && (faulty || !skew.LiarsOnly) {
		role.skewTopic, _ = record.NewTopicID(topic) // Parse has validated the name.
		role.skewPrefix = skew.Prefix
	}
}

// withdrawProvider ends a random registration, and reports whether there was one.
func (p *providerPool) withdrawProvider(at time.Duration) bool {
	if len(p.active) == 0 {
		return false
	}
	index := p.random.IntN(len(p.active))
	role := p.active[index]
	p.active = slices.Delete(p.active, index, index+1)
	p.idle[role.Faulty] = append(p.idle[role.Faulty], role)
	role.Registrations[len(role.Registrations)-1].Withdraw = at
	return true
}
