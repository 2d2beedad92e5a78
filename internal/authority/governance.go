package authority

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"golang.org/x/time/rate"

	"example.com/cohortnet/internal/authority/ledger"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/network/request"
)

// reviewInterval is the time between reads of the operator's approvals.
const reviewInterval = 250 * time.Millisecond

// review is the authority's assessment of one of its operator's approvals.
type review struct {
	proposal ledger.Proposal
	// objection is why the authority withholds its vote for now, or nil.
	objection error
}

// reviewApprovals maintains a.reviews until ctx ends.
func (a *Authority) reviewApprovals(ctx context.Context) {
	warning := rate.Sometimes{Interval: time.Minute}
	for request.Sleep(ctx, reviewInterval) == nil {
		if !a.Status().Current {
			continue // an old ledger could show an approval as in force
		}
		approvals, err := loadApprovals(a.config.Directory)
		var reviews []review
		for _, approved := range approvals {
			objection := a.findObjection(ctx, &approved.Proposal)
			if isInForce := errors.Is(objection, ledger.ErrInForce); isInForce || a.engine.Now().Sub(approved.ApprovedAt) > approvalLifetime {
				a.config.Logger.Info("approval ended", "change", approved.String(), "in_force", isInForce)
				err = errors.Join(err, removeApproval(a.config.Directory, &approved))
			} else {
				reviews = append(reviews, review{approved.Proposal, objection})
			}
		}
		a.reviews.Store(&reviews)
		if err != nil {
			warning.Do(func() { a.config.Logger.Warn("approvals not processed", "error", err) })
		}
	}
}

// findObjection adds to the ledger's checks those whose result differs between authorities.
func (a *Authority) findObjection(ctx context.Context, proposal *ledger.Proposal) (objection error) {
	var successors epoch.AuthoritySet
	a.engine.ViewLedger(func(l *ledger.Ledger) {
		objection = l.CheckProposal(proposal)
		if objection == nil && proposal.ChangesAuthorities() {
			replacement, _ := l.BuildReplacement(proposal) // checked
			successors = l.Authorities().ApplyReplacement(replacement)
		}
	})
	if successors != nil && !a.engine.ProbeQuorum(ctx, successors) {
		return fmt.Errorf("%w: the directory would halt, because fewer than %d of the resulting %d authorities answer",
			ledger.ErrNotReady, successors.QuorumSize(), len(successors))
	}
	return cmp.Or(objection, checkVersionSupport(proposal))
}

func checkVersionSupport(proposal *ledger.Proposal) error {
	if version, err := strconv.Atoi(proposal.Value); err == nil && proposal.Name == ledger.ProtocolVersionName {
		return epoch.CheckProtocolVersion(version)
	}
	return nil
}

// addBallot adds the authority's votes to batch, unless l has them.
func (a *Authority) addBallot(l *ledger.Ledger, batch *ledger.Batch) {
	var proposals []ledger.Proposal
	for _, r := range *a.reviews.Load() {
		if r.objection == nil {
			proposals = append(proposals, r.proposal)
		}
	}
	a.signer.AddBallot(l, batch, proposals)
}
