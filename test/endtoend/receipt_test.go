package endtoend

import (
	"testing"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/node/read/proof"
	"example.com/cohortnet/internal/node/write/provider"
)

func TestReceiptOutlivesTheCachedHeaderOfItsCohort(t *testing.T) {
	runVirtualTest(t, epoch.LocalParameters(), diskCohortSize, func(t *testing.T, n *virtualNetwork) {
		writer := n.providers[0]
		saved, err := writer.Advertise(t.Context(), topicName, provider.Advertisement{})
		requireNoError(t, err)
		for writer.Resolver().GetSignedHeader(saved.Header.Header.Generation) != nil {
			n.StartEpoch(headerLead, nil, listIndexes(0, diskCohortSize))
			time.Sleep(time.Minute)
		}
		_, err = proof.Verify(writer.Genesis(), proof.NewReceipt(topicName, saved))
		requireNoError(t, err)
	})
}
