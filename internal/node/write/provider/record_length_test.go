package provider_test

import (
	"fmt"
	"testing"
	"testing/synctest"

	"example.com/cohortnet/internal/node/write/provider"
	"example.com/cohortnet/internal/testing/knownissue"
)

func TestKnownIssueAdvertisementWithinEachFieldLimitIsRefused(t *testing.T) {
	t.Parallel()
	advertisement := provider.Advertisement{Payload: make([]byte, 256)}
	for index := range 16 {
		advertisement.Tags = append(advertisement.Tags, fmt.Sprintf("%064d", index))
	}
	var failure error
	synctest.Test(t, func(t *testing.T) { failure = newHarness(t, nil).advertiseContent(advertisement) })
	knownissue.Report(t, "M10", failure)
}
