package relay

import (
	"context"
	"log/slog"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/frontend/cli"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
	"example.com/cohortnet/internal/node"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/testing/testnet"
)

type logBuffer struct {
	mutex sync.Mutex
	text  strings.Builder
}

func (b *logBuffer) newLogger() *slog.Logger { return slog.New(slog.NewTextHandler(b, nil)) }

func (b *logBuffer) Write(line []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.text.Write(line)
}

func (b *logBuffer) hasPeerID(peer *node.Peer) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return strings.Contains(b.text.String(), "peer_id="+peer.FormatID())
}

func corruptFrame(frame []byte) []byte {
	corrupted := slices.Clone(frame)
	corrupted[len(corrupted)/2] ^= 1
	return corrupted
}

// corruptingNetwork corrupts every record that a lookup fetches.
type corruptingNetwork struct{ transport.Network }

func (n corruptingNetwork) Call(ctx context.Context, to netip.AddrPort, frame []byte) ([]byte, error) {
	response, err := n.Network.Call(ctx, to, frame)
	if err == nil && (rpc.FetchRanks.Matches(frame) || rpc.Pin.Matches(frame)) {
		response = corruptFrame(response)
	}
	return response, err
}

func (n *testNetwork) testInvalidResponse(t *testing.T) {
	var log logBuffer
	client := n.AddPeer(func(config *node.Config) {
		config.Mode = node.ModeSeek
		config.Logger = log.newLogger()
		config.WrapNetwork = func(network transport.Network) transport.Network { return corruptingNetwork{network} }
	})
	topicID := must(record.NewTopicID(topic))
	testnet.WaitForSuccess(t, func() error {
		_, _, err := client.Resolver().ResolveCohort(t.Context(), topicID)
		return err
	})
	testnet.WaitUntil(t, testnet.Timeout, "the log names a member", func() bool {
		_, _ = client.Seeker().Sample(t.Context(), topicID, seeker.SampleOptions{Count: 1})
		return slices.ContainsFunc(n.Peers, log.hasPeerID)
	})
}

func (n *testNetwork) testEvidence(t *testing.T) {
	liar := n.Peers[1]
	seatIndex := slices.IndexFunc(n.cohort.Members, func(member epoch.Member) bool { return member.IdentityKey == liar.ID() })
	unsigned := &snapshot.Certificate{Checkpoint: snapshot.Checkpoint{Cohort: n.getCohortID(), Timestamp: liar.Now().UnixMilli() + 1_000}}
	envelope := message.SignEnvelope(n.Genesis.NetworkID(), n.getCohortID(), seatIndex, liar.Keys().Identity, &message.SeatMessage{Certificate: unsigned})
	var paths []string
	testnet.WaitUntil(t, testnet.Timeout, "the evidence is stored", func() bool {
		rpc.SeatMessage.Send(liar.Client(), envelope, n.Peers[0].Address())
		paths = must(filepath.Glob(filepath.Join(n.directory, "evidence", "*.json")))
		return len(paths) > 0
	})
	if len(paths) != 1 || !n.log.hasPeerID(liar) {
		t.Errorf("paths=%v, expected one file and a log entry with peer_id=%s", paths, liar.FormatID())
	}
	var output strings.Builder
	command := cli.NewRootCommand()
	command.SetArgs([]string{"evidence", paths[0], "--genesis", n.GenesisPath()})
	command.SetOut(&output)
	if err := command.Execute(); err != nil || !strings.Contains(output.String(), liar.FormatID()) {
		t.Errorf("cohortnet evidence: error=%v, output=%q", err, output.String())
	}
}
