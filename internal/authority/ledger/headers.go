package ledger

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
)

// maxHeaderCount bounds the retained headers.
const maxHeaderCount = 512

type headerState struct {
	Import      *pendingImport         // nil once it is finished
	Draft       *epoch.SignedHeader    // lacks a quorum of signatures
	Headers     []epoch.SignedHeader   // ascending
	Descriptors map[merkle.Hash][]byte // those of Headers and Draft, encoded, by digest
}

// headerChain holds the signed headers, the draft of the next one, and their descriptors.
type headerChain struct {
	state   *headerState
	cohorts map[merkle.Hash]*epoch.Cohort // of the two latest headers, by descriptor digest

	genesis *epoch.Genesis
	block   *blockState
	policy  *Policy
}

// getDraft returns the header that the authorities are signing, or nil.
func (h *headerChain) getDraft() *epoch.SignedHeader { return h.state.Draft }

func (h *headerChain) setDraft(header *epoch.Header) {
	h.state.Draft = &epoch.SignedHeader{Header: *header}
}

func (h *headerChain) addDescriptor(encoded []byte) {
	h.state.Descriptors[epoch.HashDescriptor(encoded)] = encoded
}

// Headers returns the signed headers that a handover can still refer to, in ascending order.
func (h *headerChain) Headers() []epoch.SignedHeader { return h.state.Headers }

// GetDescriptors returns the encoded descriptors of an element of Headers.
func (h *headerChain) GetDescriptors(header *epoch.Header) [][]byte {
	descriptors := make([][]byte, len(header.Cohorts))
	for index := range header.Cohorts {
		descriptors[index] = h.state.Descriptors[header.Cohorts[index].Descriptor]
	}
	return descriptors
}

// GetLatestHeader returns the newest signed header, or nil.
func (h *headerChain) GetLatestHeader() *epoch.Header {
	if count := len(h.state.Headers); count > 0 {
		return &h.state.Headers[count-1].Header
	}
	return nil
}

// listRecentHeaders returns the two newest signed headers. One of them is active.
func (h *headerChain) listRecentHeaders() []epoch.SignedHeader {
	return h.state.Headers[max(len(h.state.Headers)-2, 0):]
}

// listUpcomingHeaders returns the active header and those that will follow it, the draft included.
func (h *headerChain) listUpcomingHeaders() (headers []*epoch.Header) {
	for i := range slices.Backward(h.state.Headers) {
		header := &h.state.Headers[i].Header
		headers = append(headers, header)
		if header.ActivatesAt <= h.block.Time {
			break
		}
	}
	slices.Reverse(headers)
	if h.state.Draft != nil {
		headers = append(headers, &h.state.Draft.Header)
	}
	return headers
}

// getPreviousHeader returns the header that the next one follows. Before the first it is an empty one.
func (h *headerChain) getPreviousHeader() *epoch.Header {
	return cmp.Or(h.GetLatestHeader(), &epoch.Header{Network: h.genesis.NetworkID()})
}

// newHeader returns the next header with layout. Its cohorts are still those of the previous one.
func (h *headerChain) newHeader(layout epoch.Layout, parameters *epoch.Parameters, activatesAt int64) *epoch.Header {
	previous := h.getPreviousHeader()
	header := *previous
	header.Generation++
	header.ActivatesAt = max(activatesAt, previous.ActivatesAt+minGenerationDuration)
	header.ExpiresAt = h.computeExpiry(header.ActivatesAt, parameters.HeaderLifetime)
	header.Parameters = *parameters
	header.Layout = layout
	header.Cohorts = make([]epoch.CohortInfo, layout.CohortCount)
	copy(header.Cohorts, previous.Cohorts)
	return &header
}

func (h *headerChain) publishDraft() {
	h.state.Headers = append(h.state.Headers, *h.state.Draft)
	h.state.Draft = nil
	for h.isOldestHeaderObsolete() {
		h.state.Headers = h.state.Headers[1:]
	}
	isListed := collectDescriptorDigests(h.state.Headers)
	maps.DeleteFunc(h.state.Descriptors, func(digest merkle.Hash, _ []byte) bool { return !isListed[digest] })
	h.decodeRecentCohorts()
}

// isOldestHeaderObsolete reports whether no handover can refer to the oldest header. However long the
// directory was stopped, the latest header's predecessors and their witnesses remain.
func (h *headerChain) isOldestHeaderObsolete() bool {
	oldest := &h.state.Headers[0].Header
	if len(h.state.Headers) > maxHeaderCount {
		return true
	}
	// A gap closes one longest lease after its successor starts or its source expires.
	gapsClosedUntil := h.block.Time - h.policy.Parameters.MaxLease - minGenerationDuration
	if oldest.ExpiresAt >= gapsClosedUntil {
		return false
	}
	return slices.ContainsFunc(h.state.Headers[1:], func(later epoch.SignedHeader) bool {
		return later.Header.ActivatesAt < gapsClosedUntil && !slices.ContainsFunc(later.Header.Cohorts, func(info epoch.CohortInfo) bool {
			return info.Term.Generation <= oldest.Generation+1
		})
	})
}

func collectDescriptorDigests(headers []epoch.SignedHeader) map[merkle.Hash]bool {
	digests := make(map[merkle.Hash]bool)
	for i := range headers {
		for _, info := range headers[i].Header.Cohorts {
			digests[info.Descriptor] = true
		}
	}
	return digests
}

func (h *headerChain) decodeRecentCohorts() {
	recent := h.listRecentHeaders()
	isListed := collectDescriptorDigests(recent)
	maps.DeleteFunc(h.cohorts, func(digest merkle.Hash, _ *epoch.Cohort) bool { return !isListed[digest] })
	for i := range recent {
		for index, info := range recent[i].Header.Cohorts {
			if h.cohorts[info.Descriptor] != nil {
				continue
			}
			cohort, err := recent[i].Header.VerifyDescriptor(index, h.state.Descriptors[info.Descriptor])
			if err != nil {
				panic(fmt.Sprintf("ledger: state is inconsistent: %v", err))
			}
			h.cohorts[info.Descriptor] = cohort
		}
	}
}
