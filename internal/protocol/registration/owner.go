package registration

import (
	"errors"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
)

// directoryPollInterval is the time, in ms, after which a missing header or descriptor is asked for again.
const directoryPollInterval = 500

var errNoOwner = errors.New("the header or descriptor of an active cohort for the topic is unavailable")

// Directory is the provider's cache of verified headers and descriptors. A method returns nil for
// what is missing, which the driver then fetches.
type Directory interface {
	GetLatestHeader() *epoch.Header
	FindHeader(generation uint64) *epoch.Header
	FindCohort(id epoch.CohortID) *epoch.Cohort
	// FindSignatures reports false if header is no longer cached.
	FindSignatures(header *epoch.Header) ([]epoch.AuthoritySignature, bool)
}

// owner is a cohort that owns the registration's shard, with a header that lists it.
type owner struct {
	id     epoch.CohortID
	header *epoch.Header
	cohort *epoch.Cohort
	// signatures are those of header. A receipt needs them after the directory has dropped it.
	signatures []epoch.AuthoritySignature
}

// findOwner returns nil while the cohort with id, which header lists, is unavailable.
func findOwner(directory Directory, id epoch.CohortID, header *epoch.Header) *owner {
	cohort := directory.FindCohort(id)
	if signatures, isCached := directory.FindSignatures(header); isCached && cohort != nil {
		return &owner{id, header, cohort, signatures}
	}
	return nil
}

// findOwners returns the cohort that owns the registration at now, and the next one that is
// announced. Either is nil if it is unknown.
func (r *Registration) findOwners(now int64, out *Output) (active, successor *owner) {
	directory := r.config.Directory
	for header := directory.GetLatestHeader(); header != nil; {
		id := r.findOwnerID(header)
		info := header.FindCohortInfo(id)
		if now >= info.ExpiresAt {
			break
		}
		if now >= info.ActivatesAt {
			if active = r.resolveOwner(now, id, header, out); active == nil {
				r.traceUnresolvedOwner(now, id)
			}
			return active, successor
		}
		out.addDeadline(info.ActivatesAt)
		successor = r.resolveOwner(now, id, header, out)
		if id.Generation <= 1 {
			break
		}
		header = directory.FindHeader(id.Generation - 1)
	}
	out.addDeadline(now + directoryPollInterval)
	return nil, successor
}

func (r *Registration) findOwnerID(header *epoch.Header) epoch.CohortID {
	position := epoch.ComputePosition(r.config.Topic, record.GetPublicKey(r.config.Key))
	return header.FindOwner(header.Layout.FindShard(r.config.Topic, position))
}

func (r *Registration) resolveOwner(now int64, id epoch.CohortID, header *epoch.Header, out *Output) *owner {
	found := findOwner(r.config.Directory, id, header)
	if found == nil {
		out.addDeadline(now + directoryPollInterval)
		return nil
	}
	r.status.QuorumSize = found.cohort.Keys.QuorumSize()
	return found
}
