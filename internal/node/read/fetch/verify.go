package fetch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/node/discovery/resolver"
)

// maxKeySetCount bounds the cohorts for which a client keeps absent signers' keys.
const maxKeySetCount = 16

// errUnverifiable reports a proof whose header or keys are missing.
var errUnverifiable = errors.New("header or signers' keys are not cached")

// errEndedCohort reports a proof from after its cohort's end. Honest members certify those while the next header is late.
var errEndedCohort = errors.New("the cohort or one in its manifest had ended")

// markInvalidProof blames the server for err, a result of the verifier, unless an honest one can cause it.
func markInvalidProof(err error) error {
	if errors.Is(err, errEndedCohort) || errors.Is(err, errUnverifiable) {
		return err
	}
	return request.MarkInvalid(err)
}

// verifier turns untrusted proofs into Pins. It needs a cohort's descriptor only for a certificate
// that some signers flagged as incomplete. It is safe for concurrent use.
type verifier struct {
	cache *resolver.Resolver
	// partialKeys holds the keys that servers have proved for cohorts without a cached descriptor.
	partialKeys *lru.Cache[epoch.CohortID, *certificate.KeySet]
	// retained is nil, except in the result of retainSigners.
	retained map[epoch.CohortID]signers
}

// retainSigners returns the verifier of one request, which is not safe for concurrent use. Servers omit the keys
// that a request claims, so it keeps those even if other lookups evict them before the response arrives.
func (v verifier) retainSigners() verifier {
	v.retained = map[epoch.CohortID]signers{}
	return v
}

// signers is what a client holds of one cohort. Unless descriptor is set, cohort has no members.
type signers struct {
	header     *epoch.HeaderView
	info       *epoch.CohortInfo
	cohort     *epoch.Cohort
	descriptor []byte
}

// findSigners reports false if no cached view knows the entry of id.
func (v verifier) findSigners(id epoch.CohortID) (signers, bool) {
	header, info := v.cache.FindListingView(id, math.MaxInt64)
	if header == nil {
		return signers{}, false
	}
	cohort, descriptor := v.cache.GetCachedDescriptor(info)
	if held := v.retained[id]; cohort == nil && held.cohort != nil && held.cohort.Digest == info.Descriptor {
		cohort, descriptor = held.cohort, held.descriptor
	} else if cohort == nil {
		cohort = &epoch.Cohort{Descriptor: epoch.Descriptor{Index: id.Index}, Digest: info.Descriptor, Keys: v.getPartialKeys(id, info)}
	}
	found := signers{header, info, cohort, descriptor}
	if v.retained != nil {
		v.retained[id] = found
	}
	return found, true
}

// getPartialKeys also drops the keys of the cohorts that had ended before the one with id started.
func (v verifier) getPartialKeys(id epoch.CohortID, info *epoch.CohortInfo) *certificate.KeySet {
	if keys, isCached := v.partialKeys.Get(id); isCached {
		return keys
	}
	for _, other := range v.partialKeys.Keys() {
		if v.cache.HasEnded(other, info.ActivatesAt) {
			v.partialKeys.Remove(other)
		}
	}
	created := certificate.NewPartialKeySet(info.Size, info.AggregateKey)
	concurrent, _, _ := v.partialKeys.PeekOrAdd(id, created)
	return cmp.Or(concurrent, created)
}

// describeCohorts returns PinRequest.KnownCohorts for ids.
func (v verifier) describeCohorts(ids ...epoch.CohortID) (known []message.KnownCohort) {
	for _, id := range slices.Compact(ids) {
		if s, found := v.findSigners(id); found {
			known = append(known, message.KnownCohort{Generation: id.Generation, Keys: s.cohort.Keys.ListDecompressed(), HasDescriptor: s.descriptor != nil})
		}
	}
	return known
}

// cacheResponse stores the headers, keys and members of response. An error other than errUnverifiable means that server is faulty.
func (v verifier) cacheResponse(server netip.AddrPort, response *message.PinResponse) error {
	if err := v.cache.AddHeaders(response.Headers); err != nil {
		return err
	}
	v.cache.AddReferrals(server, &response.Referrals)
	if response.Proof == nil {
		return nil
	}
	id := response.Proof.Certificate.Checkpoint.Cohort
	s, found := v.findSigners(id)
	if !found && len(response.Headers) > 0 { // The cache skips a header of superseded authorities, or one whose base it has dropped.
		return fmt.Errorf("%w: cohort=%s", errUnverifiable, id)
	} else if !found {
		return fmt.Errorf("proof of cohort=%s lacks its header", id)
	}
	absent, keys := &response.Keys, map[int]certificate.PublicKey{}
	if len(absent.Seats) > 0 {
		if err := s.info.VerifySeatKeys(absent.Seats, absent.Proof); err != nil {
			return err
		}
	}
	for i, seat := range absent.Seats {
		keys[int(seat)] = absent.Proof.Keys[i]
	}
	s.cohort.Keys.AddKeys(keys, absent.Hints)
	return nil
}

// VerifyCached verifies proof with the header and the keys that the client has cached.
func (v verifier) VerifyCached(topic record.TopicID, proof *snapshot.IndexProof) (*Pin, error) {
	s, found := v.findSigners(proof.Certificate.Checkpoint.Cohort)
	if !found {
		return nil, errUnverifiable
	}
	if err := v.checkLifetimes(proof); err != nil {
		return nil, err
	}
	if err := proof.VerifyTopic(s.header, s.cohort, topic); err != nil {
		return nil, err
	}
	return s.newPin(topic, proof), nil
}

func (s signers) newPin(topic record.TopicID, proof *snapshot.IndexProof) *Pin {
	return &Pin{Topic: topic, Header: s.header, SignedHeader: s.header.GetWhole(), Descriptor: s.descriptor, Proof: proof, Shards: proof.ListEntries(), VersionID: message.ComputeVersionID(proof)}
}

// checkLifetimes rejects a proof that a cohort certified, wholly or in part, after its successors took over.
func (v verifier) checkLifetimes(proof *snapshot.IndexProof) error {
	checkpoint := &proof.Certificate.Checkpoint
	hasEnded := func(entry snapshot.ManifestEntry) bool {
		// Members sign a manifest within epoch.MaxSnapshotAge of its timestamp, so no entry is later than that.
		return v.cache.HasEnded(entry.Cohort, entry.Timestamp) || v.cache.HasEnded(checkpoint.Cohort, entry.Timestamp-epoch.MaxSnapshotAge)
	}
	if v.cache.HasEnded(checkpoint.Cohort, checkpoint.Timestamp) || slices.ContainsFunc(proof.Summary.Manifest, hasEnded) {
		return fmt.Errorf("%w: %w: cohort=%s, timestamp=%d", snapshot.ErrInvalid, errEndedCohort, checkpoint.Cohort, checkpoint.Timestamp)
	}
	return nil
}

// verifyWithDescriptor is VerifyCached after it has fetched the header and the descriptor, from holder if possible.
// It fetches nothing for a proof that is invalid under any keys, because no peer may have the descriptor that it names.
func (v verifier) verifyWithDescriptor(ctx context.Context, topic record.TopicID, proof *snapshot.IndexProof, holder netip.AddrPort) (*Pin, error) {
	if pin, err := v.VerifyCached(topic, proof); errors.Is(err, snapshot.ErrInvalid) || err == nil && pin.Descriptor != nil {
		return pin, err
	}
	if _, err := v.cache.GetCohortByID(ctx, proof.Certificate.Checkpoint.Cohort, holder); err != nil {
		return nil, fmt.Errorf("%w: %w", errUnverifiable, err)
	}
	return v.VerifyCached(topic, proof)
}

// verifyOffer returns the pin of the stale or incomplete proof of server, or nil if that is invalid. The caller reports its own error.
func (v verifier) verifyOffer(ctx context.Context, topic record.TopicID, proof *snapshot.IndexProof, server netip.AddrPort) (pin *Pin) {
	if proof.Certificate.Incomplete == nil {
		pin, _ = v.VerifyCached(topic, proof) // server has sent the absent signers' keys.
	} else {
		pin, _ = v.verifyWithDescriptor(ctx, topic, proof, server)
	}
	return pin
}
