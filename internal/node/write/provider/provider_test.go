package provider_test

import (
	"context"
	"errors"
	"net/netip"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
	"example.com/cohortnet/internal/node"
	"example.com/cohortnet/internal/node/write/provider"
	"example.com/cohortnet/internal/testing/faultfs"
	"example.com/cohortnet/internal/testing/testnet"
)

const topic = "transcode-av1"

// subject is a provider whose disk and whose responses from coordinators the test controls.
type subject struct {
	*node.Peer
	transport.Network
	t          *testing.T
	network    *testnet.Network
	directory  string
	fileSystem *faultfs.FS
	rewrite    atomic.Pointer[func(*message.SubmitResponse)]
	lastSaved  atomic.Pointer[record.Record]
}

func (s *subject) requireNoError(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

// restartPeer cuts the power of the running peer, if any, and starts one with honest responses.
func (s *subject) restartPeer() {
	if s.Peer != nil {
		s.fileSystem.LosePower()
		_ = s.Close() // its disk is gone
	}
	s.rewrite.Store(nil)
	s.fileSystem = faultfs.New()
	s.Peer = s.network.AddPeer(func(c *node.Config) {
		c.Mode, c.Directory, c.FS = node.ModeProvide, s.directory, s.fileSystem
		c.WrapNetwork = func(inner transport.Network) transport.Network { s.Network = inner; return s }
		c.OnWrite = func(event provider.Event) {
			if event.Confirmation != nil {
				s.lastSaved.Store(&event.Record)
			}
		}
	})
}

func (s *subject) Call(ctx context.Context, to netip.AddrPort, request []byte) ([]byte, error) {
	frame, err := s.Network.Call(ctx, to, request)
	if rewrite := s.rewrite.Load(); rewrite != nil && rpc.Submit.Matches(request) {
		if response, err := rpc.Submit.DecodeResponse(frame); err == nil && response.Receipt != nil {
			(*rewrite)(response)
			frame = rpc.Submit.EncodeResponse(response)
		}
	}
	return frame, err
}

func (s *subject) advertiseTopic(advertisement provider.Advertisement) *provider.Confirmation {
	s.t.Helper()
	confirmation, err := s.Advertise(testnet.NewContext(s.t), topic, advertisement)
	s.requireNoError(err)
	return confirmation
}

// requireWithdrawalFails rewrites every receipt, and ends the withdrawal once getCount has grown.
func (s *subject) requireWithdrawalFails(getCount func(provider.Stats) uint64, rewrite func(*message.SubmitResponse)) {
	s.t.Helper()
	s.rewrite.Store(&rewrite)
	ctx, cancel := context.WithCancel(s.t.Context())
	result, initialCount := make(chan error, 1), getCount(s.Status().Writes)
	go func() {
		_, err := s.Withdraw(ctx, topic)
		result <- err
	}()
	testnet.WaitUntil(s.t, testnet.Timeout, "receipts are rejected", func() bool { return getCount(s.Status().Writes) > initialCount+7 })
	cancel()
	if err := <-result; !errors.Is(err, provider.ErrNotSaved) {
		s.t.Fatalf("err=%v, expected ErrNotSaved", err)
	}
}

func (s *subject) waitForWithdrawal() {
	s.t.Helper()
	testnet.WaitUntil(s.t, testnet.Timeout, "the withdrawal is saved and forgotten", func() bool {
		return len(s.Status().Registrations) == 0 && s.lastSaved.Load().IsWithdrawal()
	})
}

func TestProvider(t *testing.T) {
	network := testnet.Start(t, testnet.Options{Parameters: func(p *epoch.Parameters) { p.CohortCount, p.TopicSlotCount = 1, 1 }})
	for name, check := range map[string]func(*subject){
		"FalseReceiptsAreRejectedAndTheWithdrawalSurvivesPowerLoss": checkFalseReceipts,
		"ProvisionalReceiptIsNotSaved":                              checkProvisionalReceipt,
		"RenewalSurvivesPowerLossAndAFullDisk":                      checkRenewal,
		"ConcurrentCallsEndWithTheLastOne":                          checkConcurrentCalls,
		"RestoredBackupYieldsToLaterRecords":                        checkRestoredBackup,
		"WithdrawalNeedsNoDiskSpace":                                checkWithdrawalOnFullDisk,
		"TopicLimitIsReportedUntilWithdrawal":                       checkTopicLimit,
	} {
		t.Run(name, func(t *testing.T) {
			s := &subject{t: t, network: network, directory: t.TempDir()}
			s.restartPeer()
			defer func() { s.requireNoError(s.Close()) }()
			check(s)
		})
	}
}

func checkFalseReceipts(s *subject) {
	earlier := s.advertiseTopic(provider.Advertisement{}).Receipt
	for _, rewrite := range []func(*message.SubmitResponse){
		func(r *message.SubmitResponse) { r.Receipt = earlier },
		func(r *message.SubmitResponse) { r.Receipt.Index = earlier.Index },
		func(r *message.SubmitResponse) { r.Receipt.Index.Certificate.Checkpoint.Timestamp++ },
	} {
		s.requireWithdrawalFails(func(stats provider.Stats) uint64 { return stats.InvalidReceipts }, rewrite)
	}
	s.restartPeer()
	s.waitForWithdrawal()
}

func checkProvisionalReceipt(s *subject) {
	header, cohort, err := s.Resolver().ResolveCohort(s.t.Context(), record.TopicID{})
	s.requireNoError(err)
	s.requireWithdrawalFails(func(stats provider.Stats) uint64 { return stats.Provisional }, func(r *message.SubmitResponse) {
		signed := &r.Receipt.Index.Certificate
		signed.Checkpoint.Kind = snapshot.KindProvisional
		digest := signed.Checkpoint.ComputeDigest(header.Network)
		collector := certificate.NewCollector(cohort.Keys, digest[:])
		for _, member := range s.network.Peers {
			collector.Add(cohort.FindSeat(member.ID(), member.Keys().Seat.PublicKey()), member.Keys().Seat.Sign(digest[:]))
		}
		signed.Multisignature, _ = collector.Aggregate()
	})
	s.rewrite.Store(nil)
	s.waitForWithdrawal()
}

func checkRenewal(s *subject) {
	first := s.advertiseTopic(provider.Advertisement{Lease: 4 * time.Second, Capacity: 7}).Record
	s.restartPeer()
	s.fileSystem.SetFull(true)
	if _, err := s.Advertise(s.t.Context(), topic, provider.Advertisement{Capacity: 8}); err == nil {
		s.t.Fatal("an advertisement that could not be stored was accepted")
	}
	testnet.WaitUntil(s.t, testnet.Timeout, "the first advertisement is renewed", func() bool {
		saved := s.lastSaved.Load()
		return saved.IssuedAt() > first.ExpiresAt() && saved.Capacity() == 7 && saved.Provider() == first.Provider()
	})
}

func checkConcurrentCalls(s *subject) {
	var calls sync.WaitGroup
	for index := range uint64(20) {
		calls.Go(func() {
			saved, err := s.Advertise(testnet.NewContext(s.t), topic, provider.Advertisement{Capacity: index / 2})
			if err == nil && saved.Record.Capacity() != index/2 || err != nil && !errors.Is(err, provider.ErrNotSaved) {
				s.t.Errorf("capacity=%d: confirmation=%v, err=%v", index/2, saved, err)
			}
		})
	}
	calls.Wait()
	previous := *s.lastSaved.Load()
	if last := s.advertiseTopic(provider.Advertisement{Capacity: 99}).Record; !last.Supersedes(previous) || len(s.Status().Registrations) != 1 {
		s.t.Errorf("issuedAt=%d after %d, registrations=%+v", last.IssuedAt(), previous.IssuedAt(), s.Status().Registrations)
	}
}

func checkTopicLimit(s *subject) {
	s.advertiseTopic(provider.Advertisement{})
	if _, err := s.Advertise(testnet.NewContext(s.t), "second-topic", provider.Advertisement{}); !errors.Is(err, provider.ErrTopicLimit) {
		s.t.Fatalf("err=%v, expected ErrTopicLimit from the provider", err)
	}
	_, err := s.Withdraw(testnet.NewContext(s.t), topic)
	s.requireNoError(err)
	_, err = s.Advertise(testnet.NewContext(s.t), "second-topic", provider.Advertisement{})
	s.requireNoError(err)

	s.restoreRegistrations(s.t.TempDir())
	_, err = s.Advertise(testnet.NewContext(s.t), "third-topic", provider.Advertisement{})
	if count := len(s.Status().Registrations); !errors.Is(err, provider.ErrTopicLimit) || count != 0 {
		s.t.Fatalf("err=%v, registrationCount=%d, expected ErrTopicLimit from the authorities", err, count)
	}
}

// restoreRegistrations restarts the peer with the files in backupDirectory as its registrations.
func (s *subject) restoreRegistrations(backupDirectory string) {
	s.requireNoError(s.Close())
	s.Peer = nil
	path := filepath.Join(s.directory, "registrations")
	s.requireNoError(errors.Join(os.RemoveAll(path), os.CopyFS(path, os.DirFS(backupDirectory))))
	s.restartPeer()
}

func checkRestoredBackup(s *subject) {
	s.advertiseTopic(provider.Advertisement{Capacity: 1})
	s.requireNoError(s.Close())
	backupDirectory := s.t.TempDir()
	s.requireNoError(os.CopyFS(backupDirectory, os.DirFS(filepath.Join(s.directory, "registrations"))))
	s.restartPeer()
	replacement := s.advertiseTopic(provider.Advertisement{Capacity: 2}).Record

	s.restoreRegistrations(backupDirectory)
	testnet.WaitUntil(s.t, testnet.Timeout, "a record is saved", func() bool { return s.lastSaved.Load().Supersedes(replacement) })
	if capacity := s.lastSaved.Load().Capacity(); capacity != 2 {
		s.t.Errorf("capacity=%d, expected that of the replacement", capacity)
	}

	_, err := s.Withdraw(testnet.NewContext(s.t), topic)
	s.requireNoError(err)
	s.restoreRegistrations(backupDirectory)
	s.waitForWithdrawal()
}

func checkWithdrawalOnFullDisk(s *subject) {
	s.advertiseTopic(provider.Advertisement{})
	s.fileSystem.SetFull(true)
	_, err := s.Withdraw(testnet.NewContext(s.t), topic)
	s.requireNoError(err)
	s.restartPeer()
	if registrations := s.Status().Registrations; len(registrations) != 0 {
		s.t.Errorf("registrations=%+v after a restart", registrations)
	}
}

func TestAdvertisementBeyondBandwidthBudgetIsRefusedUntilWithdrawal(t *testing.T) {
	network := testnet.Start(t, testnet.Options{})
	peer := network.AddPeer(func(config *node.Config) { config.Mode, config.BandwidthBudget = node.ModeProvide, 35_000 })
	advertiseTopic := func(topic string, payloadLength int, expected error) {
		t.Helper()
		if _, err := peer.Advertise(t.Context(), topic, provider.Advertisement{Payload: make([]byte, payloadLength)}); !errors.Is(err, expected) {
			t.Fatalf("topic=%q, payloadLength=%d: err=%v, expected %v", topic, payloadLength, err, expected)
		}
	}
	advertiseTopic("first", 0, nil)
	advertiseTopic("first", record.MaxPayloadLength, provider.ErrTopicLimit)
	advertiseTopic("second", 0, provider.ErrTopicLimit)
	if _, err := peer.Withdraw(t.Context(), "first"); err != nil {
		t.Fatal(err)
	}
	advertiseTopic("second", 0, nil)
}

func TestDefaultAddressIsReachableUnlessTheAuthoritiesObserveAnother(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{})
	addProvider := func(publicAddress netip.AddrPort) *node.Peer {
		return network.AddPeer(func(config *node.Config) { config.Mode, config.PublicAddress = node.ModeProvide, publicAddress })
	}
	for peer, expected := range map[*node.Peer]bool{
		network.Peers[0]:              true,
		addProvider(netip.AddrPort{}): true,
		addProvider(netip.MustParseAddrPort("127.0.0.1:7000")):   true,
		addProvider(netip.MustParseAddrPort("127.0.0.250:7000")): false,
	} {
		testnet.WaitUntil(t, testnet.Timeout, "the record states the reachability", func() bool {
			saved, err := peer.Advertise(testnet.NewContext(t), topic, provider.Advertisement{})
			return err == nil && saved.Record.Flags() != 0 && saved.Record.IsReachable() == expected
		})
	}
}
