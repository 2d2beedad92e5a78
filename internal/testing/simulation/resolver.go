package simulation

import "example.com/cohortnet/internal/format/epoch"

// resolver models one peer's cache of headers and descriptors. A miss starts a fetch.
type resolver struct {
	simulation *simulation
	owner      *endpoint
	// generation is the latest that the peer knows. It knows all earlier ones too.
	generation uint64
	// hasDescriptor has an element for each requested descriptor, which is true once it has arrived.
	hasDescriptor map[epoch.CohortID]bool
	isRefreshing  bool
	onChange      func()
}

func newResolver(s *simulation, owner *endpoint, generation uint64, onChange func()) *resolver {
	return &resolver{simulation: s, owner: owner, generation: generation, hasDescriptor: map[epoch.CohortID]bool{}, onChange: onChange}
}

func (r *resolver) GetLatestHeader() *epoch.Header {
	return r.simulation.directory.findHeader(r.generation)
}

func (r *resolver) FindHeader(generation uint64) *epoch.Header {
	if generation > r.generation {
		r.refreshHeaders()
		return nil
	}
	return r.simulation.directory.findHeader(generation)
}

func (r *resolver) FindSignatures(*epoch.Header) ([]epoch.AuthoritySignature, bool) { return nil, true }

func (r *resolver) FindCohort(id epoch.CohortID) *epoch.Cohort {
	s := r.simulation
	if r.FindHeader(id.Generation) == nil || s.directory.cohorts[id] == nil {
		return nil
	}
	hasArrived, isRequested := r.hasDescriptor[id]
	if hasArrived {
		return s.directory.cohorts[id].Cohort
	}
	if !isRequested {
		r.hasDescriptor[id] = false
		s.schedule(s.network.drawRoundTrip(), func() {
			r.hasDescriptor[id] = true
			r.onChange()
		})
	}
	return nil
}

// refreshHeaders asks the directory and one random node for their latest header.
func (r *resolver) refreshHeaders() {
	if r.isRefreshing {
		return
	}
	r.isRefreshing = true
	s := r.simulation
	s.schedule(s.network.drawRoundTrip(), func() {
		r.isRefreshing = false
		if s.directory.isReachableFrom(r.owner) {
			r.learnGeneration(s.directory.getLatestGeneration())
		} else if source := drawElement(s.random, s.nodes...); source.process != nil && s.network.canReach(source.endpoint, r.owner) {
			r.learnGeneration(source.process.resolver.generation)
		}
	})
}

func (r *resolver) learnGeneration(generation uint64) {
	if generation > r.generation {
		r.generation = generation
		r.onChange()
	}
}

// drawCheckInDelay returns the time until a peer next contacts the directory.
func (s *simulation) drawCheckInDelay() int64 {
	interval := s.genesis.Parameters.GetCheckInInterval().Milliseconds()
	return drawBetween(s.random, interval/2, interval)
}
