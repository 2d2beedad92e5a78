package member

import (
	"context"
	"crypto/rand"
	"errors"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/hedge"
	"example.com/cohortnet/internal/protocol/cohort"
)

// Starting a seat needs headers and a descriptor from the network. After the last attempt, the next
// announcement or request for the seat starts it again.
const (
	startAttemptCount   = 8
	startAttemptTimeout = 5 * time.Second
	startRetryDelay     = 500 * time.Millisecond
)

var errNoSeat = errors.New("peer has no seat in the cohort, or has retired it")

// runSeat runs the peer's seat in the cohort with id until it retires or the service closes.
func (s *Service) runSeat(id epoch.CohortID) {
	log := newSeatLog(s.config.FS, s.config.Directory, id, &s.config.Genesis.Parameters)
	defer log.close()
	config, err := s.configureSeat(id, log)
	for attempt := 1; attempt < startAttemptCount && err != nil && !errors.Is(err, errNoSeat) && s.ctx.Err() == nil; attempt++ {
		_ = hedge.Sleep(s.ctx, startRetryDelay) // the loop condition handles cancellation
		config, err = s.configureSeat(id, log)
	}
	switch {
	case err == nil:
		runner := newSeatRunner(s, config, log)
		s.setRunner(id, runner)
		runner.run()
		s.setRunner(id, nil)
		if s.ctx.Err() != nil {
			return
		}
		err = s.retired.add(id)
	case !errors.Is(err, errNoSeat):
		s.config.Logger.Debug("cannot start seat", "cohort", id, "error", err)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.isAssigned, id)
		return
	}
	if err == nil || errors.Is(err, errNoSeat) {
		err = log.remove()
	}
	if err != nil {
		s.config.Logger.Warn("cannot remove the log of a retired seat", "cohort", id, "error", err)
	}
}

func (s *Service) setRunner(id epoch.CohortID, runner *seatRunner) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.seats[id] = runner; runner == nil {
		delete(s.seats, id)
	}
}

func (s *Service) configureSeat(id epoch.CohortID, log *seatLog) (config cohort.Config, err error) {
	ctx, cancel := context.WithTimeout(s.ctx, startAttemptTimeout)
	defer cancel()
	config = cohort.Config{
		Parameters:  &s.config.Genesis.Parameters,
		IdentityKey: s.config.IdentityKey,
		SeatKey:     s.config.SeatKey,
		Directory:   s.directory,
	}
	if s.retired.contains(id) {
		return config, errNoSeat
	}
	if config.Header, err = s.config.Resolver.GetHeader(ctx, id.Generation); err != nil {
		if latest := s.config.Resolver.GetLatestHeader(); latest != nil && log.open() == nil && log.isObsolete(latest.ActivatesAt) {
			_ = log.remove() // the next start tries again
		}
		return config, err
	}
	if id.Index < 0 || id.Index >= config.Header.Layout.CohortCount {
		return config, errNoSeat
	}
	if config.Cohort, err = s.config.Resolver.GetCohort(ctx, config.Header, id.Index); err != nil {
		return config, err
	}
	if config.SeatIndex = config.Cohort.FindSeat(record.GetPublicKey(config.IdentityKey), config.SeatKey.PublicKey()); config.SeatIndex < 0 {
		return config, errNoSeat
	}
	if config.State, err = s.loadState(ctx, config.Header, id.Index, log); err != nil {
		return config, err
	}
	_, _ = rand.Read(config.RandomSeed[:]) // never fails
	config.ProcessStartedAt = s.now() - time.Since(s.startedAt).Milliseconds()
	config.LocalPredecessors = s.findLocalPredecessors(config.State.Gaps)
	return config, nil
}

func (s *Service) loadState(ctx context.Context, header *epoch.Header, cohortIndex int, log *seatLog) (cohort.DurableState, error) {
	err := log.open()
	if err != nil {
		// The seat stays vacant, which the cohort tolerates as it does a crash.
		s.config.Logger.Warn("cannot open the seat log", "path", log.path, "error", err)
		return cohort.DurableState{}, err
	}
	if log.stored != nil {
		return *log.stored, nil
	}
	var previous *epoch.Header
	if header.Generation > 1 {
		previous, err = s.config.Resolver.GetHeader(ctx, header.Generation-1)
	}
	return cohort.NewDurableState(header, previous, cohortIndex), err
}

func (s *Service) findLocalPredecessors(gaps []snapshot.Gap) map[epoch.CohortID]snapshot.State {
	predecessors := map[epoch.CohortID]snapshot.State{}
	for _, gap := range gaps {
		if runner := s.findRunner(gap.Source); runner != nil {
			_ = runner.step(func(int64) error { // fails only if the seat has stopped
				predecessors[gap.Source] = runner.seat.GetDurableState().Records
				return nil
			})
		}
	}
	return predecessors
}

func (s *Service) findRunner(id epoch.CohortID) *seatRunner {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.seats[id]
}
