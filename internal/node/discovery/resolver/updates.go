package resolver

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
)

// AddHeader verifies and retains signed, and returns the cached copy. It returns ErrSuperseded or
// ErrConflict for a header that the genesis file or the cached headers contradict.
func (r *Resolver) AddHeader(signed *epoch.SignedHeader) (*epoch.Header, error) {
	view, err := r.addWhole(signed, r.now()-handoverLag)
	return getHeader(view), err
}

// addWhole is AddHeader with the activeAt of listCompatible.
func (r *Resolver) addWhole(signed *epoch.SignedHeader, activeAt int64) (*epoch.HeaderView, error) {
	view := new(*signed).View() // the copy does not keep the enclosing message alive
	if cached := r.GetView(view.Generation); isWhole(cached) && !cached.ConflictsWith(view) {
		return cached, nil
	}
	if err := r.config.Genesis.VerifyWholeView(view); err != nil {
		return nil, err
	}
	return r.addView(view, activeAt)
}

func (r *Resolver) addProof(proof *epoch.HeaderProof, activeAt int64) (*epoch.HeaderView, error) {
	if !r.isLookupOnly {
		return nil, fmt.Errorf("%w: unrequested header proof: generation=%d", codec.ErrMalformed, proof.Core.Generation)
	}
	view, err := r.config.Genesis.VerifyProof(proof, r.getViews())
	if err != nil {
		return nil, err
	}
	return r.addView(view, activeAt)
}

// addView takes a verified view.
func (r *Resolver) addView(view *epoch.HeaderView, activeAt int64) (*epoch.HeaderView, error) {
	isFirst := r.GetLatestView() == nil
	cached, err := r.insertView(view, r.now(), activeAt)
	if errors.Is(err, ErrConflict) {
		r.queueConflict(view)
	}
	if err != nil {
		return nil, err
	}
	if header := getHeader(cached); header != nil && header.ActivatesVersion4() && !r.isLookupOnly {
		r.activation.Store(cached)
	}
	if isFirst {
		r.wakeRun()
	}
	r.descriptors.deleteDescriptors(r.isObsolete)
	r.isDirty.Store(true)
	return cached, nil
}

// AddDifference is AddHeader for the result of difference. It returns epoch.ErrMissingBase if no base is cached.
func (r *Resolver) AddDifference(difference *epoch.HeaderDifference) (*epoch.Header, error) {
	signed, err := r.applyDifference(difference, nil)
	if err != nil {
		return nil, err
	}
	return r.AddHeader(signed)
}

// applyDifference takes its base from the whole headers of earlier, which need not be verified, or else from the cache.
func (r *Resolver) applyDifference(difference *epoch.HeaderDifference, earlier []epoch.HeaderUpdate) (*epoch.SignedHeader, error) {
	for _, update := range slices.Backward(earlier) {
		if update.Whole != nil && difference.HasBase(update.GetGeneration()) {
			return difference.Apply(&update.Whole.Header)
		}
	}
	if base := r.findNewest(func(v *epoch.HeaderView) bool { return isWhole(v) && difference.HasBase(v.Generation) }); base != nil {
		return difference.Apply(getHeader(base))
	}
	return nil, fmt.Errorf("%w: generation=%d needs one of %d to %d", epoch.ErrMissingBase, difference.Generation, difference.FirstBase, difference.LastBase)
}

// AddHeaders adds the headers of one response. It skips those of another history, and those whose base it has
// evicted. An error means that the sender is faulty.
func (r *Resolver) AddHeaders(updates []epoch.HeaderUpdate) error {
	if len(updates) > maxHeaderCount {
		return fmt.Errorf("%w: headerCount=%d, limit is %d", codec.ErrMalformed, len(updates), maxHeaderCount)
	}
	return r.addUpdates(updates, r.now()-handoverLag)
}

// expandDifferences returns a copy of updates in which each difference is replaced by its unverified result, or omitted if it has no base.
func (r *Resolver) expandDifferences(updates []epoch.HeaderUpdate) (expanded []epoch.HeaderUpdate, _ error) {
	for _, update := range updates {
		if update.Difference != nil {
			signed, err := r.applyDifference(update.Difference, expanded)
			if errors.Is(err, epoch.ErrMissingBase) {
				continue
			} else if err != nil {
				return nil, err
			}
			update = epoch.HeaderUpdate{Whole: signed}
		}
		expanded = append(expanded, update)
	}
	return expanded, nil
}

// addUpdates adds the newest header first, because a header can vouch for earlier ones.
func (r *Resolver) addUpdates(updates []epoch.HeaderUpdate, activeAt int64) error {
	expanded, err := r.expandDifferences(updates)
	if err != nil {
		return err
	}
	slices.SortStableFunc(expanded, func(a, b epoch.HeaderUpdate) int { return compareGenerations(b, a) })
	for _, update := range expanded {
		if update.Proof != nil {
			_, err = r.addProof(update.Proof, activeAt)
		} else {
			_, err = r.addWhole(update.Whole, activeAt)
		}
		if err != nil && !IsOtherHistory(err) && !errors.Is(err, epoch.ErrMissingBase) {
			return err
		}
		if r.expectedChain.Load() != nil && r.GetLatestView() == nil {
			return nil // CheckFirstHeaders has checked only the skipped header, so no other one may become the first.
		}
	}
	return nil
}

func compareGenerations(a, b epoch.HeaderUpdate) int {
	return cmp.Compare(a.GetGeneration(), b.GetGeneration())
}

// PrependHeaderQuery overwrites the start of padding with a message.HeaderQuery, and extends padding if it is shorter.
// Every request that can return headers carries one.
func (r *Resolver) PrependHeaderQuery(padding []byte) []byte {
	query := message.HeaderQuery{AcceptsProofs: r.acceptsProofs()}
	if base := r.findNewest(isWhole); base != nil {
		query.BaseGeneration, query.BaseFingerprint = base.Generation, epoch.GetFingerprint(base.GetDigest())
	}
	if latest := r.GetLatestView(); query.AcceptsProofs {
		query.KnownSections, query.ChainDigest, query.HasHeader = r.config.Genesis.ListKnownSections(latest), epoch.ComputeChainDigest(r.getChain(latest)), latest != nil
	}
	encoded := query.EncodeAsPadding()
	if copy(padding, encoded) < len(encoded) {
		return encoded
	}
	return padding
}

// acceptsProofs is false after a conflict, because the authorities take only whole headers as evidence.
func (r *Resolver) acceptsProofs() bool { return r.isLookupOnly && !r.hasSeenConflict.Load() }

// EstimateHeaderLength returns the typical size in bytes of a header for a client that holds no base.
func (r *Resolver) EstimateHeaderLength() int {
	const fixedLength, cohortLength = 1_500, 205
	const fixedProofLength, cohortProofLength = 2_800, 8
	cohortCount, hasVersion4 := r.config.Genesis.Parameters.CohortCount, r.config.Genesis.ProtocolVersion >= epoch.Version4
	if latest := r.GetLatestView(); latest != nil {
		cohortCount, hasVersion4 = latest.CountCohorts(), latest.HasVersion4()
	}
	if hasVersion4 && r.acceptsProofs() {
		return fixedProofLength + cohortProofLength*cohortCount
	}
	return fixedLength + cohortLength*cohortCount
}
