package member

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/node/discovery/resolver"
	"example.com/cohortnet/internal/protocol/cohort/host"
	"example.com/cohortnet/internal/protocol/cohort/seat"
)

const (
	// Every trialSlotInterval-th slot is a trial slot. Stopping members abstain only in those, so
	// however many of them a cohort has, their failed trials delay at most that share of its certificates.
	trialSlotInterval = 3
	trialPollInterval = 100 * time.Millisecond
	// minTrialProbability lets a few members find a small margin before the shutdown times out.
	minTrialProbability = 0.25
	// A cohort that has had no certificate for maxAwaitedStall milliseconds is in an outage, which no member can end by waiting.
	maxAwaitedStall = 20_000
)

// WaitForRelease returns once each cohort of the peer has certified a checkpoint without it, in the same trial slot, or
// ctx ends. The caller must then stop. Stopping members all abstain in the same slots, so the certificate proves a quorum
// without any of them, whatever keeps other members from voting. See journal/bugs/d19-rolling-restarts.md.
func (s *Service) WaitForRelease(ctx context.Context) {
	slotDuration := s.config.Genesis.Parameters.RoundInterval
	period := trialSlotInterval * slotDuration
	for probability := 1.0; ctx.Err() == nil && s.IsNeeded(); {
		trialSlot := (max(s.getTime(), s.getHandoverEnd()-1)/period + 1) * period
		abstains := rand.Float64() < probability
		if abstains {
			s.abstention.Store(trialSlot)
		}
		switch hasPassed := s.awaitTrial(ctx, trialSlot, trialSlot+seat.ComputeTrialDuration(slotDuration)); {
		case hasPassed && abstains:
			s.abstention.Store(trialSlot + period) // The next trial can begin before the peer has stopped.
			return
		case hasPassed:
			probability = min(2*probability, 1)
		case s.getHandoverEnd() <= trialSlot: // Otherwise a cohort was announced meanwhile, and could not take part.
			probability = max(probability/2, minTrialProbability)
		}
	}
}

// awaitTrial reports whether every cohort has certified trialSlot before deadline, or needs no vote.
// A later certificate proves nothing, because the seats vote from deadline on.
func (s *Service) awaitTrial(ctx context.Context, trialSlot, deadline int64) (hasPassed bool) {
	for {
		isNeeded := len(s.listNeededSeats(trialSlot)) > 0
		if s.getTime() >= deadline {
			return false
		}
		if !isNeeded {
			return true
		}
		if request.Sleep(ctx, trialPollInterval) != nil {
			return false
		}
	}
}

// getHandoverEnd returns from when all cohorts that need the peer certify every slot.
func (s *Service) getHandoverEnd() (endsAt int64) {
	for _, view := range s.listNeededSeats(0) {
		endsAt = max(endsAt, view.ServesFrom+epoch.HandoverSlotCount*s.config.Genesis.Parameters.RoundInterval)
	}
	return endsAt
}

// IsNeeded reports whether WaitForRelease would wait.
func (s *Service) IsNeeded() bool { return len(s.listNeededSeats(0)) > 0 }

// SampleOtherMembers returns up to count distinct random peers that share a cohort for which WaitForRelease would wait.
func (s *Service) SampleOtherMembers(count int) []netip.AddrPort {
	var addresses []netip.AddrPort
	for _, view := range s.listNeededSeats(0) {
		addresses = append(addresses, view.ListOtherMembers()...)
	}
	slices.SortFunc(addresses, netip.AddrPort.Compare)
	return resolver.SampleAddresses(slices.Compact(addresses), count)
}

// listNeededSeats returns the seats whose cohort can use the peer's votes, and lacks a complete certificate for trialSlot.
func (s *Service) listNeededSeats(trialSlot int64) []host.SeatView {
	now := s.getTime()
	return slices.DeleteFunc(slices.Clone(s.getView().Seats), func(view host.SeatView) bool {
		activeAt := view.ServesFrom
		if latest, _ := view.GetLatest(); latest != nil && latest.Checkpoint.IsSealed() {
			return true
		} else if latest != nil {
			activeAt = latest.Checkpoint.Timestamp
		}
		// The directory redraws a cohort that tolerates at most one fault at its first departure.
		isSmall := certificate.ComputeFaultLimit(view.SeatCount()) <= 1
		return isSmall || view.IsCatchingUp || view.IsInherited || now >= activeAt+maxAwaitedStall || view.HasUnflaggedQuorum(trialSlot)
	})
}
