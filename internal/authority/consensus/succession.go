package consensus

import (
	"errors"
	"fmt"
	"slices"

	typesproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"example.com/cohortnet/internal/authority/ledger"
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
)

var errSuperseded = errors.New("the ledger's authorities have been superseded")

// getAuthorities returns the latest known authority set.
func (e *Engine) getAuthorities() epoch.AuthoritySet {
	e.mutex.RLock()
	defer e.mutex.RUnlock()
	if e.IsSuperseded(e.ledger) || len(e.reportedReplacements) > len(e.ledger.Replacements()) && epoch.ExtendsChain(e.reportedReplacements, e.ledger.Replacements()) {
		return e.reportedAuthorities
	}
	return e.ledger.Authorities()
}

// listPredecessors returns the set before the latest known one while the ledger lacks that change, and otherwise
// nil. The successor of a sole authority has no other source of the ledger.
func (e *Engine) listPredecessors() epoch.AuthoritySet {
	e.mutex.RLock()
	defer e.mutex.RUnlock()
	if count := len(e.reportedReplacements); count > len(e.ledger.Replacements()) {
		return e.config.Genesis.ListAuthoritySets(e.reportedReplacements)[count-1]
	}
	return nil
}

// listLedgerSources returns the authorities of which f+1 must agree on a snapshot.
func (e *Engine) listLedgerSources() epoch.AuthoritySet {
	authorities := e.getAuthorities()
	if predecessors := e.listPredecessors(); predecessors != nil && len(authorities) == 1 && authorities[0].Key == record.GetPublicKey(e.config.SigningKey) {
		return predecessors
	}
	return authorities
}

// adoptReplacements verifies chain, of which appliedCount replacements are in force, and retains it if it
// extends the known ones.
func (e *Engine) adoptReplacements(chain []epoch.Replacement, appliedCount int) error {
	authorities, err := e.config.Genesis.ApplyReplacements(chain)
	if err != nil {
		return err
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	applied := e.ListAppliedReplacements(e.ledger)
	if !epoch.ExtendsChain(chain, applied[:min(len(applied), len(chain))]) {
		return fmt.Errorf("%w: the chain with replacementCount=%d omits known changes of the authorities", codec.ErrMalformed, len(chain))
	}
	if appliedCount > len(applied) || len(chain) > len(applied) && !epoch.ExtendsChain(e.reportedReplacements, chain) {
		e.reportedReplacements, e.reportedAuthorities = chain, authorities
		e.appliedCount = max(appliedCount, len(applied))
	}
	return nil
}

// AdoptAppliedReplacements takes the chain of a verified header. Its last authorities signed, so all of it is in force.
func (e *Engine) AdoptAppliedReplacements(chain []epoch.Replacement) error {
	return e.adoptReplacements(chain, len(chain))
}

// retainReplacements keeps the ledger's changes of the authorities in force after a return to an earlier ledger.
func (e *Engine) retainReplacements() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if chain := e.ledger.Replacements(); !e.IsSuperseded(e.ledger) {
		e.reportedReplacements, e.reportedAuthorities, e.appliedCount = chain, e.ledger.Authorities(), len(chain)
	}
}

// ListAppliedReplacements returns the longest chain that is known to be in force. It must be called within ViewLedger.
func (e *Engine) ListAppliedReplacements(l *ledger.Ledger) []epoch.Replacement {
	if e.IsSuperseded(l) {
		return e.reportedReplacements[:e.appliedCount]
	}
	return l.Replacements()
}

// IsSuperseded reports whether l lacks a change of the authorities that is in force. The next blocks are then already
// decided, or retired keys have forged l, and a header or a ticket of l would start a second history.
// It must be called within ViewLedger.
func (e *Engine) IsSuperseded(l *ledger.Ledger) bool {
	// Only the genesis file overrules another change in l. A liar can report one that had the votes, but was not applied.
	return e.appliedCount > len(l.Replacements()) || !epoch.ExtendsChain(l.Replacements(), e.genesisReplacements)
}

// CanContinue reports whether the authority may vote on the blocks after l. If l is superseded, a quorum of the current
// authorities must report such a ledger, and must be able to decide its blocks without retired keys. No ledger with the change has
// a quorum without them, so they restart the directory as after any restore. It must be called within ViewLedger.
func (e *Engine) CanContinue(l *ledger.Ledger) bool {
	if !e.IsSuperseded(l) {
		return true
	}
	current := e.config.Genesis.ListAuthoritySets(e.reportedReplacements)[e.appliedCount]
	remaining := slices.DeleteFunc(slices.Clone(current), func(a epoch.Authority) bool { return l.Authorities().FindIndex(a.Key) < 0 })
	supersededCount := 1 + e.countPeers(remaining, func(reported *position) bool { return reported.ReplacementCount < e.appliedCount })
	return current.FindIndex(record.GetPublicKey(e.config.SigningKey)) >= 0 && epoch.ExtendsChain(e.reportedReplacements, l.Replacements()) &&
		l.Authorities().QuorumSize() >= current.QuorumSize() && supersededCount >= l.Authorities().QuorumSize()
}

// guardedValidator signs only if CanContinue allows it, and records its votes. The node still
// applies the blocks of the others.
type guardedValidator struct {
	types.PrivValidator
	engine *Engine
}

func (v guardedValidator) checkLedger() (err error) {
	v.engine.ViewLedger(func(l *ledger.Ledger) {
		if !v.engine.CanContinue(l) {
			err = errSuperseded
		}
	})
	return err
}

func (v guardedValidator) SignVote(chainID string, vote *typesproto.Vote) error {
	if err := v.checkLedger(); err != nil {
		return err
	}
	v.engine.signingMutex.Lock()
	defer v.engine.signingMutex.Unlock()
	if err := v.PrivValidator.SignVote(chainID, vote); err != nil {
		return err
	}
	v.engine.votedHeight.Store(vote.Height)
	if err := v.engine.votes.addVote(*vote); err != nil {
		v.engine.config.Logger.Debug("vote not logged", "height", vote.Height, "error", err)
	}
	return nil
}

func (v guardedValidator) SignProposal(chainID string, proposal *typesproto.Proposal) error {
	if err := v.checkLedger(); err != nil {
		return err
	}
	v.engine.signingMutex.Lock()
	defer v.engine.signingMutex.Unlock()
	return v.PrivValidator.SignProposal(chainID, proposal)
}
