package transport

import (
	"math"
	"time"

	"golang.org/x/time/rate"
)

const (
	// The budget holds over every budgetWindow. The part for budgetBurst may be spent at once, and
	// the rest accrues evenly.
	budgetWindow = 10 * time.Second
	budgetBurst  = 1500 * time.Millisecond
	// roundReserve is the share of the burst that only ClassRound may spend.
	roundReserve = 0.3
	// pacingBurst bounds the time for which one burst occupies the uplink.
	pacingBurst = 25 * time.Millisecond
	// minPacingBurstSize is also how far ClassRound may overdraw the pacer, so that a vote never waits for it.
	minPacingBurstSize = 2 * maxReceivedDatagramSize
	// utilizationWindow is the time constant of the mean sending rate.
	utilizationWindow = time.Second
)

// shaper decides how many bytes may leave: the budget bounds the volume, the pacer follows the
// uplink's delay, and the read pacer, for classes below ClassControl, its loss. Rates are in bytes per second. It is not safe for concurrent use.
type shaper struct {
	budget, pacer, readPacer *rate.Limiter
	// Before pausedUntil only ClassRound may send.
	pausedUntil time.Time
	// meanRate is the exponentially weighted sending rate at sentAt.
	meanRate float64
	sentAt   time.Time
}

func newShaper(budgetBitsPerSecond int, linkRate float64) shaper {
	budgetRate := float64(budgetBitsPerSecond) / 8
	sustainedRate := budgetRate * (1 - budgetBurst.Seconds()/budgetWindow.Seconds())
	return shaper{
		budget:    rate.NewLimiter(rate.Limit(sustainedRate), int(budgetRate*budgetBurst.Seconds())),
		pacer:     rate.NewLimiter(rate.Limit(linkRate), computePacingBurstSize(linkRate)),
		readPacer: rate.NewLimiter(maxLinkRate, computePacingBurstSize(maxLinkRate)),
	}
}

func computePacingBurstSize(linkRate float64) int {
	return max(int(linkRate*pacingBurst.Seconds()), minPacingBurstSize)
}

func computeTransferTime(size, bytesPerSecond float64) time.Duration {
	return time.Duration(max(size, 0) / bytesPerSecond * float64(time.Second))
}

func (s *shaper) getBudgetRate() float64 { return float64(s.budget.Limit()) }
func (s *shaper) getLinkRate() float64   { return float64(s.pacer.Limit()) }
func (s *shaper) getCapacity() float64   { return min(s.getBudgetRate(), s.getLinkRate()) }

// getPacingRate returns the rate at which class is paced.
func (s *shaper) getPacingRate(class Class) float64 {
	if class < ClassControl {
		return min(s.getLinkRate(), float64(s.readPacer.Limit()))
	}
	return s.getLinkRate()
}

// pauseUntil never shortens a pause.
func (s *shaper) pauseUntil(deadline time.Time) {
	if deadline.After(s.pausedUntil) {
		s.pausedUntil = deadline
	}
}

// finishPause reports whether a pause has ended since the previous call.
func (s *shaper) finishPause(now time.Time) bool {
	if s.pausedUntil.IsZero() || now.Before(s.pausedUntil) {
		return false
	}
	s.pausedUntil = time.Time{}
	return true
}

func setPacingRate(pacer *rate.Limiter, linkRate float64, now time.Time) {
	pacer.SetLimitAt(now, rate.Limit(linkRate))
	pacer.SetBurstAt(now, computePacingBurstSize(linkRate))
}

// getBudgetAllowance returns the bytes of the budget that exceed the share reserve of its burst.
func (s *shaper) getBudgetAllowance(reserve float64, now time.Time) float64 {
	return s.budget.TokensAt(now) - reserve*float64(s.budget.Burst())
}

// getAllowances returns the bytes that the budget and the pacer let class send now.
func (s *shaper) getAllowances(class Class, now time.Time) (budgetSize, pacerSize float64) {
	if class == ClassRound {
		return s.getBudgetAllowance(0, now), s.pacer.TokensAt(now) + minPacingBurstSize
	}
	pacerSize = s.pacer.TokensAt(now)
	if class < ClassControl {
		pacerSize = min(pacerSize, s.readPacer.TokensAt(now))
	}
	if now.Before(s.pausedUntil) {
		pacerSize = -s.pausedUntil.Sub(now).Seconds() * s.getPacingRate(class)
	}
	return s.getBudgetAllowance(roundReserve, now), pacerSize
}

// computeDelay returns the time until class has sent size bytes.
func (s *shaper) computeDelay(class Class, size int, now time.Time) time.Duration {
	budgetSize, pacerSize := s.getAllowances(class, now)
	return max(computeTransferTime(float64(size)-budgetSize, s.getBudgetRate()), computeTransferTime(float64(size)-pacerSize, s.getPacingRate(class)))
}

// computeAdmissionDelay returns the time until the backlog of queuedSize bytes is within the thresholds of class.
func (s *shaper) computeAdmissionDelay(class Class, queuedSize int, now time.Time) time.Duration {
	policy := class.getPolicy()
	budgetDelay := computeTransferTime(float64(queuedSize)-s.getBudgetAllowance(policy.budgetReserve, now), s.getBudgetRate())
	return max(budgetDelay, computeTransferTime(float64(queuedSize), s.getPacingRate(class))-policy.maxEgressDelay)
}

func (s *shaper) recordSent(class Class, size int, now time.Time) {
	if class < ClassControl {
		takeTokens(s.readPacer, size, now)
	}
	takeTokens(s.budget, size, now)
	takeTokens(s.pacer, size, now)
	s.meanRate = s.getMeanRate(now) + float64(size)/utilizationWindow.Seconds()
	s.sentAt = now
}

func (s *shaper) getMeanRate(now time.Time) float64 {
	return s.meanRate * math.Exp(-now.Sub(s.sentAt).Seconds()/utilizationWindow.Seconds())
}

// takeTokens overdraws limiter if necessary. One reservation cannot exceed the burst.
func takeTokens(limiter *rate.Limiter, count int, now time.Time) {
	for burst := limiter.Burst(); count > 0; count -= burst {
		limiter.ReserveN(now, min(count, burst))
	}
}
