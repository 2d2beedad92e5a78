package endtoend

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
	"example.com/cohortnet/internal/node"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/testing/testnet"
)

// submissionRecorder keeps the latest submission that a peer sent.
type submissionRecorder struct {
	transport.Network
	latest atomic.Pointer[message.SubmitRequest]
}

func (r *submissionRecorder) Call(ctx context.Context, to netip.AddrPort, frame []byte) ([]byte, error) {
	if request, err := rpc.Submit.DecodeRequest(frame); err == nil {
		r.latest.Store(request)
	}
	return r.Network.Call(ctx, to, frame)
}

// addRecordedProvider returns a saved provider and its submission.
func addRecordedProvider(t *testing.T, network *testnet.Network, lease time.Duration) (*node.Peer, *message.SubmitRequest) {
	t.Helper()
	recorder := &submissionRecorder{}
	p := network.AddPeer(func(c *node.Config) {
		c.Mode = node.ModeProvide
		c.WrapNetwork = func(inner transport.Network) transport.Network { recorder.Network = inner; return recorder }
	})
	advertiseTopic(t, p, lease)
	return p, recorder.latest.Load()
}

// broadcastSubmission sends request to every serving peer and returns the number of receipts.
func broadcastSubmission(t *testing.T, network *testnet.Network, request *message.SubmitRequest) int64 {
	t.Helper()
	var calls sync.WaitGroup
	var receiptCount atomic.Int64
	client := network.AddSeeker().Client()
	for _, p := range network.Peers {
		calls.Go(func() {
			if response, err := rpc.Submit.Call(t.Context(), client, p.Address(), request); err == nil && response.Receipt != nil {
				receiptCount.Add(1)
			}
		})
	}
	calls.Wait()
	return receiptCount.Load()
}

// sampleLaterSnapshot samples from a snapshot that is at least two rounds newer than the call.
func sampleLaterSnapshot(t *testing.T, network *testnet.Network, count int) (result *seeker.Result) {
	t.Helper()
	observer, earliest := network.AddSeeker(), time.Now().UnixMilli()+2*network.Genesis.Parameters.RoundInterval
	testnet.WaitUntil(t, testnet.Timeout, "a later snapshot exists", func() bool {
		result, _ = observer.Seeker().Sample(t.Context(), topicID, seeker.SampleOptions{Count: count})
		return result != nil && result.SnapshotTime > earliest
	})
	return result
}

func TestReplayedRecordStaysWithdrawn(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{})
	p, submission := addRecordedProvider(t, network, 0)
	_, err := p.Withdraw(testnet.NewContext(t), topicName)
	requireNoError(t, err)

	broadcastSubmission(t, network, submission)
	if result := sampleLaterSnapshot(t, network, 1); result.Population != 0 || len(result.Providers) != 0 {
		t.Errorf("population=%d after the replay", result.Population)
	}
}

func TestInvalidEntriesDoNotUseUpTheSampleSize(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{})
	expired, forged := addRecordedProvider(t, network, 4*time.Second)
	requireNoError(t, expired.Close())
	providers := network.AddProviders(topicName, 4)
	_, err := providers[3].Withdraw(testnet.NewContext(t), topicName)
	requireNoError(t, err)
	const providerKeyOffset = 76
	forged.Registration.Record[providerKeyOffset]++
	if receiptCount := broadcastSubmission(t, network, forged); receiptCount > 0 {
		t.Errorf("receiptCount=%d for a forged record", receiptCount)
	}
	waitForAbsence(t, network.AddSeeker(), expired.ID())

	result := sampleLaterSnapshot(t, network, 3)
	for _, valid := range providers[:3] {
		if !slices.ContainsFunc(result.Providers, func(p seeker.Provider) bool { return p.Record.Provider() == valid.ID() }) {
			t.Errorf("the sample lacks provider=%s", valid.ID())
		}
	}
}

func TestTwoNetworksRejectEachOther(t *testing.T) {
	t.Parallel()
	home, foreign := testnet.Start(t, testnet.Options{PeerCount: 4}), testnet.Start(t, testnet.Options{PeerCount: 4})
	visitor, submission := addRecordedProvider(t, foreign, 0)
	var err error
	testnet.WaitUntil(t, testnet.Timeout, "the peer does not shed the request", func() bool {
		_, err = rpc.Submit.Call(t.Context(), visitor.Client(), home.Peers[0].Address(), submission)
		return !errors.Is(err, transport.ErrOverloaded)
	})
	if !errors.Is(err, rpc.ErrWrongNetwork) {
		t.Errorf("foreign peer: err=%v", err)
	}
	if receiptCount := broadcastSubmission(t, home, submission); receiptCount > 0 || sampleLaterSnapshot(t, home, 1).Population > 0 {
		t.Errorf("a foreign record was accepted: receiptCount=%d", receiptCount)
	}
	if _, err := home.AddSeeker().Resolver().AddHeader(visitor.Resolver().GetSignedHeader(1)); err == nil {
		t.Error("a foreign header was accepted")
	}
	waitForAbsence(t, home.AddPeer(func(c *node.Config) {
		c.Mode, c.BootstrapAddresses = node.ModeSeek, []netip.AddrPort{foreign.Peers[0].Address()}
	}), visitor.ID())
}
