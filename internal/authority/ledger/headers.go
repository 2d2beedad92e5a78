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

// Headers returns the signed headers that a handover can still refer to, in ascending order.
func (l *Ledger) Headers() []epoch.SignedHeader { return l.state.Headers }

// GetDescriptors returns the encoded descriptors of an element of Headers.
func (l *Ledger) GetDescriptors(header *epoch.Header) [][]byte {
	descriptors := make([][]byte, len(header.Cohorts))
	for index := range header.Cohorts {
		descriptors[index] = l.state.Descriptors[header.Cohorts[index].Descriptor]
	}
	return descriptors
}

// GetLatestHeader returns the newest signed header, or nil.
func (l *Ledger) GetLatestHeader() *epoch.Header {
	if count := len(l.state.Headers); count > 0 {
		return &l.state.Headers[count-1].Header
	}
	return nil
}

// GetDraftSignatureCount returns the number of authorities that have signed the next header.
func (l *Ledger) GetDraftSignatureCount() int {
	if l.state.Draft == nil {
		return 0
	}
	return len(l.state.Draft.Signatures)
}

// listRecentHeaders returns the two newest signed headers. One of them is active.
func (l *Ledger) listRecentHeaders() []epoch.SignedHeader {
	return l.state.Headers[max(len(l.state.Headers)-2, 0):]
}

// listUpcomingHeaders returns the active header and those that will follow it, the draft included.
func (l *Ledger) listUpcomingHeaders() (headers []*epoch.Header) {
	for i := range slices.Backward(l.state.Headers) {
		header := &l.state.Headers[i].Header
		headers = append(headers, header)
		if header.ActivatesAt <= l.state.Time {
			break
		}
	}
	slices.Reverse(headers)
	if l.state.Draft != nil {
		headers = append(headers, &l.state.Draft.Header)
	}
	return headers
}

// getPreviousHeader returns the header that the next one follows. Before the first it is an empty one.
func (l *Ledger) getPreviousHeader() *epoch.Header {
	return cmp.Or(l.GetLatestHeader(), &epoch.Header{Network: l.genesis.NetworkID()})
}

// newHeader returns the next header with layout. Its cohorts are still those of the previous one.
func (l *Ledger) newHeader(layout epoch.Layout, parameters *epoch.Parameters, activatesAt int64) *epoch.Header {
	previous := l.getPreviousHeader()
	header := *previous
	header.Generation++
	header.ActivatesAt = max(activatesAt, previous.ActivatesAt+minGenerationDuration)
	header.ExpiresAt = l.computeExpiry(header.ActivatesAt, parameters.HeaderLifetime)
	header.Parameters = *parameters
	header.Layout, header.Sample = layout, l.GetLatestSample()
	header.Cohorts = make([]epoch.CohortInfo, layout.CohortCount)
	copy(header.Cohorts, previous.Cohorts)
	l.placeInHistory(&header)
	return &header
}

// draftHeader recreates, with their members and terms, the cohorts that header affects, and
// asks the authorities to sign it. A draft is never revised, even if it is signed late: its first
// signatures are already public.
func (l *Ledger) draftHeader(header *epoch.Header) {
	for _, index := range l.listAffectedCohorts(header) {
		info := &header.Cohorts[index]
		info.Generation = header.Generation
		info.ActivatesAt = header.ActivatesAt
		info.ExpiresAt = header.ExpiresAt
	}
	l.publishDecisions(header)
	header.SelectDigest(l.GetLatestHeader())
	l.state.Draft = &epoch.SignedHeader{Header: *header}
}

// listAffectedCohorts returns the cohorts whose shards header changes, or all of them after a ban. A state
// follows only its cohort's own header, so until then a lying coordinator can renew banned records.
func (l *Ledger) listAffectedCohorts(header *epoch.Header) []int {
	if l.state.Governance.HasUnpublishedBans {
		return listIndexes(0, len(header.Cohorts))
	}
	return header.Layout.ListChangedCohorts(&cmp.Or(l.GetLatestHeader(), header).Layout)
}

func (l *Ledger) publishDraft() {
	s := &l.state
	s.Headers = append(s.Headers, *s.Draft)
	s.Draft = nil
	for l.isOldestHeaderObsolete() {
		s.Headers = s.Headers[1:]
	}
	isListed := collectDescriptorDigests(s.Headers)
	maps.DeleteFunc(s.Descriptors, func(digest merkle.Hash, _ []byte) bool { return !isListed[digest] })
	l.removeObsoleteLists()
	l.decodeRecentCohorts()
}

// isOldestHeaderObsolete reports whether no handover can refer to the oldest header. However long the
// directory was stopped, the latest header's predecessors and their witnesses remain.
func (l *Ledger) isOldestHeaderObsolete() bool {
	s := &l.state
	oldest := &s.Headers[0].Header
	if len(s.Headers) > maxHeaderCount {
		return true
	}
	// A gap closes one longest lease after its successor starts or its source expires.
	gapsClosedUntil := s.Time - l.Parameters().MaxLease - minGenerationDuration
	if oldest.ExpiresAt >= gapsClosedUntil {
		return false
	}
	return slices.ContainsFunc(s.Headers[1:], func(later epoch.SignedHeader) bool {
		return later.Header.ActivatesAt < gapsClosedUntil && later.Header.IsIndependentOf(oldest.Generation)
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

func (l *Ledger) decodeRecentCohorts() {
	recent := l.listRecentHeaders()
	isListed := collectDescriptorDigests(recent)
	maps.DeleteFunc(l.cohorts, func(digest merkle.Hash, _ *epoch.Cohort) bool { return !isListed[digest] })
	for i := range recent {
		for index, info := range recent[i].Header.Cohorts {
			if l.cohorts[info.Descriptor] != nil {
				continue
			}
			cohort, err := recent[i].Header.VerifyDescriptor(index, l.state.Descriptors[info.Descriptor])
			if err != nil {
				panic(fmt.Sprintf("ledger: state is inconsistent: %v", err))
			}
			l.cohorts[info.Descriptor] = cohort
		}
	}
}
