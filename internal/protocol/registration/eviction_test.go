package registration

import (
	"slices"
	"testing"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
)

// evictingDirectory has the signatures of every header while signatures is not nil.
type evictingDirectory struct {
	Directory
	signatures []epoch.AuthoritySignature
}

func (d *evictingDirectory) FindSignatures(*epoch.Header) ([]epoch.AuthoritySignature, bool) {
	return d.signatures, d.signatures != nil
}

func TestConfirmationHasTheSignaturesOfAHeaderThatWasEvictedDuringTheCall(t *testing.T) {
	t.Parallel()
	h, expected := newHarness(t, 4), []epoch.AuthoritySignature{{Authority: 1}}
	directory := &evictingDirectory{h.directory, expected}
	h.config.Directory = directory
	h.requestContent(record.Content{ExpiresAt: 300_000})
	directory.signatures = nil
	h.saveLatestRecord()
	if signatures := h.Status().Confirmation.Header.Signatures; !slices.Equal(signatures, expected) {
		t.Errorf("signatures=%v, expected %v", signatures, expected)
	}
}
