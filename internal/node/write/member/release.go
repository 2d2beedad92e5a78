package member

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/protocol/cohort/host"
)

const (
	// Every trialSlotInterval-th slot is a trial slot. Stopping members abstain only in those, so
	// however many of them a cohort has, their failed trials never cost it two slots in a row.
	trialSlotInterval = 3
	// trialSlotCount slots after its start, a trial without a certificate has failed.
	trialSlotCount    = 2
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
		trialSlot := (s.getTime()/period + 1) * period
		abstains := rand.Float64() < probability
		if abstains {
			s.abstention.Store(trialSlot)
		}
		switch hasPassed := s.awaitTrial(ctx, trialSlot, trialSlot+trialSlotCount*slotDuration); {
		case hasPassed && abstains:
			s.abstention.Store(trialSlot + period) // The next trial can begin before the peer has stopped.
			return
		case hasPassed:
			probability = min(2*probability, 1)
		default:
			probability = max(probability/2, minTrialProbability)
		}
	}
}

// awaitTrial reports whether every cohort has certified trialSlot before deadline, or needs no vote.
func (s *Service) awaitTrial(ctx context.Context, trialSlot, deadline int64) (hasPassed bool) {
	for s.isNeededIn(trialSlot) {
		if s.getTime() >= deadline || request.Sleep(ctx, trialPollInterval) != nil {
			return false
		}
	}
	return true
}

// IsNeeded reports whether WaitForRelease would wait.
func (s *Service) IsNeeded() bool { return s.isNeededIn(0) }

// isNeededIn reports whether a cohort that can use the peer's votes lacks a complete certificate for trialSlot.
func (s *Service) isNeededIn(trialSlot int64) bool {
	now := s.getTime()
	return slices.ContainsFunc(s.getView().Seats, func(seat host.SeatView) bool {
		activeAt := seat.ServesFrom
		if latest, _ := seat.GetLatest(); latest != nil && latest.Checkpoint.IsSealed() {
			return false
		} else if latest != nil {
			activeAt = latest.Checkpoint.Timestamp
		}
		// The directory redraws a cohort that tolerates at most one fault at its first departure.
		isSmall := certificate.ComputeFaultLimit(seat.SeatCount()) <= 1
		return !isSmall && !seat.IsCatchingUp && !seat.IsInherited && now < activeAt+maxAwaitedStall && !seat.HasUnflaggedQuorum(trialSlot)
	})
}
