package integration

import (
	"testing"
	"time"

	"github.com/ipfs/boxo/routing/http/client"
	"github.com/ipfs/boxo/routing/http/types"
	"github.com/ipfs/boxo/routing/http/types/iter"
	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multihash"

	"example.com/cohortnet/internal/node/write/provider"
	"example.com/cohortnet/internal/testing/testnet"
)

func TestBoxoListsAProviderUntilItWithdraws(t *testing.T) {
	t.Parallel()
	const topic, address, lease = "workers", "/ip4/192.0.2.1/tcp/4001", 30 * time.Second
	network := testnet.Start(t, testnet.Options{})
	url, worker := serveAPI(t, network.AddSeeker()), network.Peers[0]
	key := cid.NewCidV0(must(multihash.Sum([]byte(topic), multihash.SHA2_256, -1)))
	waitForRecords := func(expectedCount int, options ...client.Option) (records []types.Record) {
		router := must(client.New(url, options...))
		testnet.WaitUntil(t, lease, "the expected record count", func() bool {
			records = must(iter.ReadAllResults(must(router.FindProviders(t.Context(), key))))
			return len(records) == expectedCount
		})
		return records
	}

	must(worker.Advertise(testnet.NewContext(t), topic, provider.Advertisement{Addresses: []string{address}, Tags: []string{"gpu"}, Lease: lease}))
	for _, options := range [][]client.Option{nil, {client.WithStreamResultsRequired()}, {client.WithAddrFilter([]string{"tcp"})}} {
		if record := waitForRecords(1, options...)[0].(*types.PeerRecord); record.ID.String() != worker.FormatID() || record.Addrs[0].String() != address {
			t.Errorf("record=%+v, expected provider=%s at %s", record, worker.FormatID(), address)
		}
	}
	must(worker.Withdraw(testnet.NewContext(t), topic))
	waitForRecords(0)
}
