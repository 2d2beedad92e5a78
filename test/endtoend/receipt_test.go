package endtoend

import (
	"slices"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/frontend/api"
	"example.com/cohortnet/internal/node"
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

// evictHeader gives peer later headers until its cache drops evicted.
func (n *virtualNetwork) evictHeader(peer *node.Peer, evicted *epoch.Header) {
	const maxHeaderCount = 200
	for index := uint64(1); peer.Resolver().GetSignedHeader(evicted.Generation) != nil; index++ {
		later := *evicted
		later.Generation += index
		later.Cohorts = slices.Clone(later.Cohorts)
		later.Cohorts[0].Generation = later.Generation
		if _, err := peer.Resolver().AddHeader(n.ServeHeader(&later, nil)); err != nil || index > maxHeaderCount {
			n.t.Errorf("the header is still cached after %d later ones: err=%v", index, err)
			return
		}
		// The cache also keeps the newest of the headers that were recently used.
		peer.Resolver().FindListingHeader(epoch.CohortID{Generation: later.Generation}, later.ActivatesAt)
	}
}

// The header is evicted after the receipt has arrived, and before the write returns to the API.
func TestSavedWriteSucceedsAfterItsHeaderIsEvicted(t *testing.T) {
	runVirtualTest(t, epoch.LocalParameters(), diskCohortSize, func(t *testing.T, n *virtualNetwork) {
		var writer *node.Peer
		n.Configure = func(config *node.Config) {
			config.OnWrite = func(event provider.Event) {
				if event.Confirmation != nil {
					n.evictHeader(writer, &event.Confirmation.Header.Header)
				}
			}
		}
		writer = n.AddPeer(node.ModeProvide)
		saved, err := api.NewLocal(writer).Advertise(t.Context(), topicName, api.Advertisement{})
		requireNoError(t, err)
		_, err = proof.Verify(writer.Genesis(), saved.Receipt)
		requireNoError(t, err)
	})
}
