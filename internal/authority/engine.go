package authority

import (
	"context"
	"time"

	"example.com/cohortnet/internal/authority/consensus"
	"example.com/cohortnet/internal/authority/ledger"
	"example.com/cohortnet/internal/format/epoch"
)

// Engine orders an authority's transactions and holds its ledger. consensus.Engine documents the methods.
type Engine interface {
	Close() error
	Now() time.Time
	ViewLedger(view func(*ledger.Ledger))
	Committed() <-chan struct{}
	SubmitTransaction(transaction []byte) error
	IsJoining() bool
	IsBlockLossClaimed() bool
	IsSuperseded(l *ledger.Ledger) bool
	CanContinue(l *ledger.Ledger) bool
	GetContinuousDuration(l *ledger.Ledger) time.Duration
	ProbeQuorum(ctx context.Context, authorities epoch.AuthoritySet) bool
	ListAppliedReplacements(l *ledger.Ledger) []epoch.Replacement
	AdoptAppliedReplacements(chain []epoch.Replacement) error
	History() *ledger.History
	ListVersion1Admissions() []ledger.Version1Admission
}

func (a *Authority) startEngine(config consensus.Config) (Engine, error) {
	if a.config.Engine != nil {
		return a.config.Engine, nil
	}
	return consensus.Start(config)
}
