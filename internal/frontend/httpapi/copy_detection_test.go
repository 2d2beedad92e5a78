package httpapi

import (
	"testing"

	"example.com/cohortnet/internal/node"
	"example.com/cohortnet/internal/storage"
	"example.com/cohortnet/internal/testing/testnet"
)

type diskWithoutBirthTimes struct{ storage.OS }

func (diskWithoutBirthTimes) ReadBirthTime(string) int64 { return 0 }

func TestStatusAndChecksReportMissingBirthTimes(t *testing.T) {
	t.Parallel()
	network := testnet.New(t, testnet.Options{PeerCount: 1, Configure: func(_ int, config *node.Config) { config.FS = diskWithoutBirthTimes{} }})
	startServer(t, Config{Peer: network.Peers[0]}).sendAll(t, []exchange{
		{"GET /v1/status", "", 200, `"copy_detection":"file_id"`},
		{"GET /v1/checks", "", 200, "without birth times"},
	})
}
