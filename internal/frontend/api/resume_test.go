package api

import (
	"errors"
	"testing"

	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/testing/knownissue"
)

// Earlier clients always send the default count, so a node cannot tell it from an absent one.
func TestResumeRejectsTheDefaultCountOfALookupWithAnother(t *testing.T) {
	var table resumableLookups
	token := table.addLookup("t", SampleQuery{Count: 2}, &seeker.Lookup{})
	if _, err := table.takeLookup(resumeKey{"t", token}, &SampleQuery{Count: DefaultSampleCount - 1}); err == nil {
		t.Fatal("a lookup with count=2 was resumed with count=49")
	}
	var failure error
	if _, err := table.takeLookup(resumeKey{"t", token}, &SampleQuery{Count: DefaultSampleCount}); err == nil {
		failure = errors.New("a lookup with count=2 was resumed with count=50")
	}
	knownissue.Report(t, "resume-default-count", failure)
}
