package authority

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"example.com/cohortnet/internal/authority/ledger"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/network/request"
)

const (
	// reviewInterval is the time between reads of the operator's approvals.
	reviewInterval = 250 * time.Millisecond
	// upgradeGracePeriod is how long outdated peers, which may be lying, delay a new protocol version.
	upgradeGracePeriod = 72 * time.Hour
)

// review is the authority's assessment of one of its operator's approvals.
type review struct {
	proposal ledger.Proposal
	// objection is why the authority withholds its vote for now, or nil.
	objection error
	// replacementCount is the length of the chain of authorities against which proposal was reviewed.
	replacementCount int
	// lapsesAt is the end of the approval's lifetime, or 0 for a vote that needs no approval.
	lapsesAt int64
}

// reviewList covers the approvals that were saved before readAt.
type reviewList struct {
	reviews []review
	readAt  time.Time
}

// ballotProgress follows the authority's votes into the ledger.
type ballotProgress struct {
	// sequence is that of the latest batch with a ballot. Only addBallot uses it.
	sequence uint64
	// committedAt is the readAt of the latest reviewList whose votes were those in the ledger, with no others in flight.
	committedAt atomic.Int64
}

// reviewApprovals maintains a.reviews until ctx ends.
func (a *Authority) reviewApprovals(ctx context.Context) {
	warning := rate.Sometimes{Interval: time.Minute}
	timer := loadUpgradeTimer(a.config.Directory)
	for request.Sleep(ctx, reviewInterval) == nil {
		if !a.Status().Current {
			continue // an old ledger could show an approval as in force
		}
		readAt := time.Now()
		approvals, err := loadApprovals(a.config.Directory)
		var reviews []review
		for _, approved := range approvals {
			r := a.reviewProposal(ctx, approved.Proposal)
			r.lapsesAt = approved.ApprovedAt.Add(approvalLifetime).UnixMilli()
			if isInForce := errors.Is(r.objection, ledger.ErrInForce); isInForce || a.engine.Now().UnixMilli() > r.lapsesAt {
				a.config.Logger.Info("approval ended", "change", approved.String(), "in_force", isInForce)
				err = errors.Join(err, removeApproval(a.config.Directory, &approved))
			} else {
				reviews = append(reviews, r)
			}
		}
		proposal, isDue, timerErr := a.planUpgrade(timer)
		if isDue && !slices.ContainsFunc(reviews, func(r review) bool {
			return r.proposal.GetSubject() == proposal.GetSubject()
		}) {
			reviews = append(reviews, review{proposal: proposal})
		}
		a.reviews.Store(&reviewList{reviews, readAt})
		if err = errors.Join(err, timerErr); err != nil {
			warning.Do(func() { a.config.Logger.Warn("approvals not processed", "error", err) })
		}
	}
}

// planUpgrade returns the proposal that activates this release's protocol version, and whether to vote
// for it without an approval. Both are also valid with an error.
func (a *Authority) planUpgrade(timer *upgradeTimer) (proposal ledger.Proposal, isDue bool, _ error) {
	var isPossible, isAdopted bool
	var ledgerTime int64
	a.engine.ViewLedger(func(l *ledger.Ledger) {
		proposal, isPossible = l.ProposeUpgrade()
		isAdopted, ledgerTime = isPossible && l.IsAdopted(epoch.ProtocolVersion), l.Time()
	})
	duration, err := timer.measureDuration(isPossible, ledgerTime)
	return proposal, isAdopted || duration > upgradeGracePeriod, err
}

// reviewProposal adds to the ledger's checks those whose result differs between authorities.
func (a *Authority) reviewProposal(ctx context.Context, proposal ledger.Proposal) review {
	r := review{proposal: proposal}
	var successors epoch.AuthoritySet
	a.engine.ViewLedger(func(l *ledger.Ledger) {
		r.objection, r.replacementCount = cmp.Or(checkVersionSupport(&proposal), l.CheckVote(&proposal)), len(l.Replacements())
		r.objection = cmp.Or(r.objection, checkSuccessorAddress(a.config.Genesis, l.Authorities(), &proposal))
		if r.objection == nil && proposal.ChangesAuthorities() {
			r.objection = a.history.checkAuthorityChange(l, time.Now())
		}
		if r.objection == nil && proposal.ChangesAuthorities() {
			replacement, _ := l.BuildReplacement(&proposal) // checked
			successors = l.Authorities().ApplyReplacement(replacement)
		}
	})
	if successors != nil && !a.engine.ProbeQuorum(ctx, successors) {
		r.objection = fmt.Errorf("%w: the directory would halt, because fewer than %d of the resulting %d authorities answer on both ports",
			ledger.ErrNotReady, successors.QuorumSize(), len(successors))
	}
	return r
}

func checkVersionSupport(proposal *ledger.Proposal) error {
	return epoch.CheckProtocolVersion(proposal.GetProtocolVersion())
}

// addBallot adds the authority's votes to batch, unless l has them.
func (a *Authority) addBallot(l *ledger.Ledger, batch *ledger.Batch) {
	var proposals []ledger.Proposal
	var lapsesAt int64 // the earliest; a running authority then submits its other votes again
	list := a.reviews.Load()
	for _, r := range list.reviews {
		// After another change, the proposal would yield a set of authorities that the review did not probe.
		isOutdated := r.proposal.ChangesAuthorities() && r.replacementCount != len(l.Replacements())
		if r.objection == nil && !isOutdated {
			proposals = append(proposals, r.proposal)
			if lapsesAt == 0 || r.lapsesAt != 0 && r.lapsesAt < lapsesAt {
				lapsesAt = r.lapsesAt
			}
		}
	}
	a.signer.AddBallot(l, batch, proposals, lapsesAt)
	if sequence := l.GetSequence(a.signer.FindIndex(l)); batch.Ballot != nil {
		a.ballot.sequence = sequence + 1
	} else if sequence >= a.ballot.sequence {
		a.ballot.committedAt.Store(list.readAt.UnixMilli())
	}
}
