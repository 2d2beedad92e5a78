package fence

import (
	"cmp"
	"maps"
	"slices"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/protocol/cohort/local"
)

const (
	// clockTolerance is the largest difference between two honest clocks.
	clockTolerance = 2 * epoch.ClockAllowance
	// maxPromiseCount bounds Promises.Terms.
	maxPromiseCount = 256
	// maxTermDuration, in ms, is two of the longest epochs. A term ends within one and a half.
	maxTermDuration = 48 * 3_600_000
)

// Promises names the terms for which a peer signs no further extension.
type Promises struct {
	_ struct{} `cbor:",toarray"`
	// Floor stands for every term that ends at or before it.
	Floor int64
	Terms []epoch.Term
}

func (p Promises) contains(term epoch.Term) bool {
	return term.EndsAt <= p.Floor || slices.Contains(p.Terms, term)
}

func (p Promises) add(term epoch.Term) Promises {
	p.Terms = append(slices.Clone(p.Terms), term)
	slices.SortFunc(p.Terms, func(a, b epoch.Term) int { return cmp.Compare(a.EndsAt, b.EndsAt) })
	if len(p.Terms) > maxPromiseCount {
		p.Floor = p.Terms[0].EndsAt
		p.Terms = p.Terms[1:]
	}
	return p
}

// witness decides what a peer signs. It needs no seat: a signature counts only where a descriptor
// lists the peer's key, so a witness outlives the seat that a split retires.
type witness struct {
	peer         *local.Peer
	promises     Promises
	savePromises func(Promises) error
	// hasLostPromises is set if promises lacks those of earlier processes.
	hasLostPromises bool
	// extensions holds the highest sequence number that this process has signed for each term.
	extensions map[epoch.Term]uint32
	signatures map[epoch.WitnessStatement]certificate.Signature
}

// isCurrent reports whether an honest peer can be collecting statement at now. That leaves a few
// statements per term, which bounds the work that requests can cause.
func isCurrent(statement epoch.WitnessStatement, now int64) bool {
	if statement.Sequence == 0 {
		return statement.IsFence
	}
	term := statement.Term
	return statement.Sequence >= term.CountExtensions(now-2*clockTolerance) && statement.Sequence <= term.CountExtensions(now+clockTolerance)
}

// isEndedBy reports whether a known header orders every cohort of term to seal at or before deadline.
func isEndedBy(directory local.Directory, term epoch.Term, deadline int64) bool {
	for header := directory.GetLatestHeader(); header != nil && header.EndsTerm(term); header = directory.FindHeader(header.Generation - 1) {
		if header.ActivatesAt <= deadline {
			return true
		}
	}
	return false
}

// signStatement returns the peer's signature of statement, or nil.
func (w *witness) signStatement(statement epoch.WitnessStatement) *certificate.Signature {
	if signature, isSigned := w.signatures[statement]; isSigned {
		return &signature
	}
	if !isCurrent(statement, w.peer.Now) || listWitnessIDs(w.peer.Directory, statement.Term) == nil {
		return nil
	}
	switch term := statement.Term; {
	case !statement.IsFence && w.mayExtend(term):
		w.extensions[term] = max(w.extensions[term], statement.Sequence)
	case statement.IsFence && w.mayFence(statement):
		if w.recordPromise(term) != nil {
			return nil
		}
	default:
		return nil
	}
	digest := statement.ComputeDigest(w.peer.Network)
	signature := w.peer.SeatKey.Sign(digest[:])
	maps.DeleteFunc(w.signatures, func(signed epoch.WitnessStatement, _ certificate.Signature) bool {
		return !isCurrent(signed, w.peer.Now) || signed.Term.EndsAt <= w.promises.Floor
	})
	w.signatures[statement] = signature
	return &signature
}

func (w *witness) mayExtend(term epoch.Term) bool {
	return !w.promises.contains(term) && !w.mayHaveLostPromise(term) && !isEndedBy(w.peer.Directory, term, max(w.peer.Now, term.EndsAt))
}

// mayHaveLostPromise reports whether term began early enough for a fence whose promise is lost.
func (w *witness) mayHaveLostPromise(term epoch.Term) bool {
	first := w.peer.Directory.FindHeader(term.Generation)
	return w.hasLostPromises && (first == nil || first.ActivatesAt <= w.peer.StartedAt+2*clockTolerance)
}

func (w *witness) mayFence(statement epoch.WitnessStatement) bool {
	return statement.Sequence >= w.getHighestExtension(statement.Term) && isEndedBy(w.peer.Directory, statement.Term, w.peer.Now)
}

// getHighestExtension assumes that earlier processes signed every extension that they could have.
// Extensions therefore need no disk, and an old disk cannot hide one.
func (w *witness) getHighestExtension(term epoch.Term) uint32 {
	return max(w.extensions[term], term.CountExtensions(w.peer.StartedAt+2*clockTolerance))
}

func (w *witness) recordPromise(term epoch.Term) error {
	if w.promises.contains(term) {
		return nil
	}
	promises := w.promises.add(term)
	saved := promises
	if w.hasLostPromises { // The next process cannot tell that the list is incomplete.
		saved.Floor = max(saved.Floor, w.peer.StartedAt+maxTermDuration)
	}
	if err := w.savePromises(saved); err != nil {
		return err
	}
	w.promises = promises
	return nil
}
