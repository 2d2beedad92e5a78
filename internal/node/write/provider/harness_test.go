package provider_test

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/authority"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
	"example.com/cohortnet/internal/node"
	"example.com/cohortnet/internal/node/write/provider"
	"example.com/cohortnet/internal/storage"
	"example.com/cohortnet/internal/testing/faultfs"
	"example.com/cohortnet/internal/testing/testnet/virtualnet"
)

const (
	memberCount = 4
	// writeTimeout is that of the HTTP API, and settleTime covers a restart, a write and its visibility.
	writeTimeout      = 25 * time.Second
	settleTime        = 20 * time.Second
	silentCallTimeout = 3 * time.Second
	// A ticket for defaultLease has too few units for shortLease.
	defaultLease = 60 * time.Second
	shortLease   = 30 * time.Second
	// absent is the capacity that stands for no live record.
	absent = 0
)

// diskFault is a fault of the directory with the registrations.
type diskFault int32

const (
	diskHealthy diskFault = iota
	diskFull
	diskFullForTickets
	diskReadOnly
	diskFailsDirectorySync
	diskStalled
	diskFaultCount
)

// faultyDisk loses unsynced writes at a crash, and has a diskFault.
type faultyDisk struct {
	*faultfs.FS
	fault *atomic.Int32
	// birthTime is that of all files.
	birthTime *atomic.Int64
	// writeCount counts the files that were replaced in the directory with the registrations.
	writeCount *atomic.Int32
}

func (d faultyDisk) ReadBirthTime(string) int64 { return d.birthTime.Load() }

func (d faultyDisk) hasFault(path string, fault diskFault) bool {
	return diskFault(d.fault.Load()) == fault && strings.Contains(path, "registrations")
}

func (d faultyDisk) OpenFile(path string) (storage.File, error) {
	for d.hasFault(path, diskStalled) {
		time.Sleep(100 * time.Millisecond)
	}
	switch {
	case d.hasFault(path, diskReadOnly):
		return nil, syscall.EROFS
	case d.hasFault(path, diskFull), d.hasFault(path, diskFullForTickets) && strings.Contains(path, ".grant"):
		return nil, syscall.ENOSPC
	}
	return d.FS.OpenFile(path)
}

func (d faultyDisk) Remove(path string) error {
	if d.hasFault(path, diskReadOnly) {
		return syscall.EROFS
	}
	return d.FS.Remove(path)
}

func (d faultyDisk) Rename(oldPath, newPath string) error {
	if d.hasFault(oldPath, diskReadOnly) {
		return syscall.EROFS
	}
	if strings.Contains(newPath, "registrations") {
		d.writeCount.Add(1)
	}
	return d.FS.Rename(oldPath, newPath)
}

// SyncDirectory fails although the changes reach the disk.
func (d faultyDisk) SyncDirectory(directory string) error {
	err := d.FS.SyncDirectory(directory)
	if d.hasFault(directory, diskFailsDirectorySync) {
		return syscall.EIO
	}
	return err
}

// harness is a provider and a cohort in virtual time. The test controls the provider's disk, clock and links.
type harness struct {
	*node.Peer
	t            *testing.T
	network      *virtualnet.Network
	observer     *node.Peer
	authorityKey ed25519.PrivateKey
	disk         faultyDisk
	diskFault    atomic.Int32
	birthTime    atomic.Int64
	// backupBirthTimes maps each backup to birthTime at its creation.
	backupBirthTimes map[string]int64

	isOffline, isDirectoryDown, isCohortDown, areLookupsDown, areProofsDown atomic.Bool
	// isDirectoryStalled makes the authority answer from a ledger that gets no blocks.
	isDirectoryStalled atomic.Bool
	// isLedgerRestored makes the authority answer from a ledger that holds no write.
	isLedgerRestored atomic.Bool
	// reactivatedAt is the end of the directory's latest return to version 2, or 0.
	reactivatedAt atomic.Int64
	// unitLimit, if positive, makes the authority refuse larger tickets. If it is negative, the authority refuses all.
	unitLimit             atomic.Int32
	isBanned, isReachable atomic.Bool
	// isBehindNAT makes the authority observe another port, and the members none.
	isBehindNAT atomic.Bool
	// areShortLeasesDeferred makes the authority defer each request that a ticket with a MinLease does not satisfy.
	areShortLeasesDeferred atomic.Bool
	// maxRequestLength, if positive, drops longer requests.
	maxRequestLength atomic.Int64
	// isSlotBound follows the granted ticket requests and releases for the topic.
	isSlotBound       atomic.Bool
	changeReportCount atomic.Int32
	// historyQueryCount counts the requests for the directory's latest write, even lost ones.
	historyQueryCount atomic.Int32
	// areReportsLost drops the responses to reports of changes, and areReportsDown the requests.
	areReportsLost, areReportsDown atomic.Bool
	// areReceiptsLost drops the responses to submissions.
	areReceiptsLost atomic.Bool
	// grantedUnitCount is that of the latest granted ticket request.
	grantedUnitCount atomic.Int32
	// releasedAt is the time that the latest release has stated.
	releasedAt atomic.Int64

	mutex sync.Mutex
	// signed holds every record that the provider has signed.
	signed []record.Record
	// reportedTimes holds the distinct times in the reports of changes that have reached the authority.
	reportedTimes map[int64]bool
}

// link is the provider's network during one run.
type link struct {
	transport.Network
	*harness
}

func (l link) Call(ctx context.Context, to netip.AddrPort, request []byte) ([]byte, error) {
	isAuthority, changedAt := to == l.network.Genesis.Authorities[0].Address, findReportedTime(request)
	if rpc.FindWithdrawal.Matches(request) {
		l.historyQueryCount.Add(1)
	}
	if l.isOffline.Load() || isAuthority && l.isDirectoryDown.Load() || !isAuthority && l.isCohortDown.Load() ||
		l.areLookupsDown.Load() && rpc.Pin.Matches(request) || l.areProofsDown.Load() && rpc.ProveKey.Matches(request) ||
		l.isBehindNAT.Load() && rpc.ObserveAddress.Matches(request) ||
		l.areReportsDown.Load() && changedAt > 0 || l.maxRequestLength.Load() > 0 && int64(len(request)) > l.maxRequestLength.Load() {
		return nil, waitForTimeout(ctx)
	}
	frame, err := l.Network.Call(ctx, to, request)
	if changedAt > 0 {
		l.mutex.Lock()
		l.reportedTimes[changedAt] = true
		l.mutex.Unlock()
	}
	if l.areReportsLost.Load() && changedAt > 0 || l.areReceiptsLost.Load() && rpc.Submit.Matches(request) {
		return nil, waitForTimeout(ctx)
	}
	if err == nil && rpc.CheckIn.Matches(request) {
		return l.rewriteCheckIn(request, frame)
	}
	if err == nil && rpc.FindWithdrawal.Matches(request) && (l.isDirectoryStalled.Load() || l.isLedgerRestored.Load() || l.reactivatedAt.Load() > 0) {
		return l.rewriteLedgerTimes(request, frame)
	}
	return frame, err
}

func waitForTimeout(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, silentCallTimeout)
	defer cancel()
	<-ctx.Done()
	return ctx.Err()
}

// findReportedTime returns 0 unless requestFrame reports a change.
func findReportedTime(requestFrame []byte) int64 {
	if !rpc.CheckIn.Matches(requestFrame) {
		return 0
	}
	request, err := rpc.CheckIn.DecodeRequest(requestFrame)
	if err != nil || request.Ticket == nil || request.Ticket.UnitCount == 0 {
		return 0
	}
	return request.Ticket.WithdrawnAt
}

func (h *harness) rewriteLedgerTimes(requestFrame, responseFrame []byte) ([]byte, error) {
	request, requestErr := rpc.FindWithdrawal.DecodeRequest(requestFrame)
	response, err := rpc.FindWithdrawal.DecodeResponse(responseFrame)
	if err := errors.Join(requestErr, err); err != nil {
		return nil, err
	}
	if response.RememberedSince = h.reactivatedAt.Load(); h.isDirectoryStalled.Load() {
		response.LedgerTime = 1
	}
	if h.isLedgerRestored.Load() {
		response.Times = message.WriteTimes{}
	}
	response.Signature = ed25519.Sign(h.authorityKey, response.ComputeDigest(h.network.Genesis.NetworkID(), request))
	return rpc.FindWithdrawal.EncodeResponse(response), nil
}

func (h *harness) rewriteCheckIn(requestFrame, responseFrame []byte) ([]byte, error) {
	request, requestErr := rpc.CheckIn.DecodeRequest(requestFrame)
	response, err := rpc.CheckIn.DecodeResponse(responseFrame)
	if err := errors.Join(requestErr, err); err != nil {
		return responseFrame, nil //nolint:nilerr // the caller handles the frame
	}
	if response.Reachable = h.isReachable.Load(); h.isBehindNAT.Load() {
		response.ObservedAddress = netip.AddrPortFrom(response.ObservedAddress.Addr(), response.ObservedAddress.Port()+1)
	}
	switch ticket, unitLimit := request.Ticket, h.unitLimit.Load(); {
	case h.isBanned.Load():
		response.Outcome, response.Ticket, response.ExpiresAt = message.OutcomeBanned, nil, 0
	case ticket == nil:
	case ticket.UnitCount > 0 && ticket.WithdrawnAt > 0:
		h.changeReportCount.Add(1)
	case ticket.UnitCount > 0 && unitLimit != 0 && int32(ticket.UnitCount) > unitLimit:
		response.Outcome, response.Ticket = message.OutcomeUnitLimit, nil
	case ticket.UnitCount > 0 && !ticket.HasLongLease && h.areShortLeasesDeferred.Load():
		response.Outcome, response.Ticket, response.RetryAfter = message.OutcomeDeferred, nil, 5_000
	default:
		h.isSlotBound.Store(ticket.UnitCount > 0)
		h.grantedUnitCount.Store(int32(ticket.UnitCount))
		if ticket.UnitCount == 0 {
			h.releasedAt.Store(ticket.WithdrawnAt)
		}
	}
	response.Signature = ed25519.Sign(h.authorityKey, response.ComputeDigest(h.network.Genesis.NetworkID(), request))
	return rpc.CheckIn.EncodeResponse(response), nil
}

// newHarness returns a started provider. Call it inside synctest.Test. configure may be nil.
func newHarness(t *testing.T, configure func(*epoch.Parameters)) *harness {
	return newHarnessAtVersion(t, *defaultProtocolVersion, configure)
}

var defaultProtocolVersion = flag.Int("protocol-version", epoch.ProtocolVersion, "protocol version of the tests that name none")

func newHarnessAtVersion(t *testing.T, protocolVersion int, configure func(*epoch.Parameters)) *harness {
	parameters := epoch.LocalParameters()
	parameters.CohortSize, parameters.CohortCount = memberCount, 1
	parameters.DefaultLease = defaultLease.Milliseconds()
	if configure != nil {
		configure(&parameters)
	}
	h := &harness{t: t, backupBirthTimes: map[string]int64{}, reportedTimes: map[int64]bool{}}
	h.birthTime.Store(time.Now().UnixMilli())
	addresses := authority.Addresses{Peer: netip.MustParseAddrPort("127.0.0.2:60000"), Consensus: netip.MustParseAddrPort("127.0.0.2:60001")}
	genesis, secrets, err := authority.GenerateNetwork(rand.Reader, "provider", parameters, []authority.Addresses{addresses})
	h.requireNoError(err)
	genesis.ProtocolVersion = protocolVersion
	h.network, h.authorityKey = virtualnet.Open(t, genesis, secrets), secrets[0].DeriveSigningKey()
	h.network.ProtocolVersion = protocolVersion
	for range memberCount {
		h.network.AddPeer(node.ModeServe)
	}
	h.network.StartEpoch(5*time.Second, nil, []int{0, 1, 2, 3})
	time.Sleep(5 * time.Second)
	h.network.AddPeer(node.ModeProvide)
	h.observer = h.network.AddPeer(node.ModeSeek)
	time.Sleep(time.Second)
	h.network.StopPeer(memberCount)
	h.startProvider(0)
	t.Cleanup(func() { h.setDiskFault(diskHealthy) }) // A stalled disk would block the end of the test.
	time.Sleep(5 * time.Second)
	return h
}

func (h *harness) requireNoError(err error) {
	h.t.Helper()
	if err != nil {
		h.t.Fatal(err)
	}
}

func (h *harness) setDiskFault(fault diskFault) { h.diskFault.Store(int32(fault)) }

// startProvider starts a stopped provider with a local clock that is wrong by clockError.
func (h *harness) startProvider(clockError time.Duration) {
	h.disk = faultyDisk{faultfs.New(), &h.diskFault, &h.birthTime, new(atomic.Int32)}
	config := h.network.GetConfig(memberCount)
	config.FS = h.disk
	config.Now = func() time.Time { return time.Now().Add(clockError) }
	config.WrapNetwork = func(inner transport.Network) transport.Network { return link{inner, h} }
	config.OnWrite = func(event provider.Event) {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		if event.Confirmation == nil {
			h.signed = append(h.signed, event.Record)
		}
	}
	h.network.RestartPeer(memberCount)
	h.Peer = h.network.Peers[memberCount]
}

// crashProvider cuts the power, which also ends the disk's fault.
func (h *harness) crashProvider() {
	synctest.Wait()
	h.disk.LosePower()
	h.setDiskFault(diskHealthy)
	h.network.StopPeer(memberCount)
}

func (h *harness) restartProvider() {
	h.crashProvider()
	h.startProvider(0)
}

// announceHeader gives the provider the next header, with the same cohort and applyChange.
func (h *harness) announceHeader(applyChange func(*epoch.Header)) {
	next := *h.network.Peers[0].Resolver().GetLatestHeader()
	next.Generation++
	next.ActivatesAt = time.Now().UnixMilli()
	next.ExpiresAt = next.ActivatesAt + next.Parameters.HeaderLifetime
	applyChange(&next)
	_, err := h.Resolver().AddHeader(h.network.ServeHeader(&next, nil))
	h.requireNoError(err)
}

func (h *harness) getRegistrationDirectory() string {
	return filepath.Join(h.network.GetConfig(memberCount).Directory, "registrations")
}

func (h *harness) createBackup() (backupDirectory string) {
	synctest.Wait()
	backupDirectory = h.t.TempDir()
	h.requireNoError(os.MkdirAll(h.getRegistrationDirectory(), 0o700))
	h.requireNoError(os.CopyFS(backupDirectory, os.DirFS(h.getRegistrationDirectory())))
	h.backupBirthTimes[backupDirectory] = h.birthTime.Load()
	return backupDirectory
}

// restoreFiles replaces the registrations of a stopped provider with copies.
func (h *harness) restoreFiles(backupDirectory string) {
	h.rollBackFiles(backupDirectory)
	h.birthTime.Store(time.Now().Add(time.Second).UnixMilli())
}

// rollBackFiles is restoreFiles with a snapshot of the file system, which keeps the birth times.
func (h *harness) rollBackFiles(backupDirectory string) {
	h.birthTime.Store(h.backupBirthTimes[backupDirectory])
	path := h.getRegistrationDirectory()
	h.requireNoError(errors.Join(os.RemoveAll(path), os.CopyFS(path, os.DirFS(backupDirectory))))
}

func (h *harness) restoreBackup(backupDirectory string) {
	h.crashProvider()
	h.restoreFiles(backupDirectory)
	h.startProvider(0)
}

func (h *harness) runWrite(write func(context.Context) (*provider.Confirmation, error)) error {
	ctx, cancel := context.WithTimeout(h.t.Context(), writeTimeout)
	defer cancel()
	_, err := write(ctx)
	return err
}

func (h *harness) advertiseContent(advertisement provider.Advertisement) error {
	return h.runWrite(func(ctx context.Context) (*provider.Confirmation, error) {
		return h.Advertise(ctx, topic, advertisement)
	})
}

func (h *harness) advertiseCapacity(capacity uint64) error {
	return h.advertiseContent(provider.Advertisement{Capacity: capacity})
}

func (h *harness) updateContent(applyChange func(*provider.Advertisement)) error {
	return h.runWrite(func(ctx context.Context) (*provider.Confirmation, error) {
		return h.UpdateRegistration(ctx, topic, applyChange)
	})
}

func (h *harness) withdrawTopic() error {
	return h.runWrite(func(ctx context.Context) (*provider.Confirmation, error) { return h.Withdraw(ctx, topic) })
}

// startWrite returns once write has begun, and is blocked.
func startWrite(write func() error) <-chan error {
	result := make(chan error, 1)
	go func() { result <- write() }()
	synctest.Wait()
	return result
}

func (h *harness) countSignedRecords() int {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return len(h.signed)
}

func (h *harness) requireError(err, expected error) {
	h.t.Helper()
	if !errors.Is(err, expected) {
		h.t.Fatalf("err=%v, expected %v", err, expected)
	}
}

// findListedContent returns the provider's content in a complete result, or the zero value.
func (h *harness) findListedContent() (record.Content, error) {
	topicID, err := record.NewTopicID(topic)
	h.requireNoError(err)
	result, err := h.observer.Seeker().FindProvider(h.t.Context(), topicID, h.ID())
	if err != nil || len(result.Providers) == 0 {
		return record.Content{}, err
	}
	return result.Providers[0].Record.Content(), nil
}

// requireCapacity looks the provider up once, and then every 2 s for duration.
func (h *harness) requireCapacity(expected uint64, duration time.Duration) record.Content {
	h.t.Helper()
	for start := time.Now(); ; time.Sleep(2 * time.Second) {
		content, err := h.findListedContent()
		if err != nil || content.Capacity != expected {
			h.t.Fatalf("capacity=%d, err=%v after %v, expected capacity=%d; registrations=%+v", content.Capacity, err, time.Since(start), expected, h.Status().Registrations)
		}
		if time.Since(start) >= duration {
			return content
		}
	}
}

// requireSettledCapacity is requireCapacity after settleTime.
func (h *harness) requireSettledCapacity(expected uint64) record.Content {
	h.t.Helper()
	time.Sleep(settleTime)
	return h.requireCapacity(expected, 0)
}

// checkSettledCapacity is requireSettledCapacity for a known issue: it returns a wrong capacity as an error.
func (h *harness) checkSettledCapacity(expected uint64) error {
	h.t.Helper()
	time.Sleep(settleTime)
	content, err := h.findListedContent()
	h.requireNoError(err)
	if content.Capacity != expected {
		return fmt.Errorf("a complete result has capacity=%d, expected %d", content.Capacity, expected)
	}
	return nil
}

func (h *harness) requireWarning(text string, isExpected bool) {
	h.t.Helper()
	if warnings := h.Status().Warnings; strings.Contains(strings.Join(warnings, "\n"), text) != isExpected {
		h.t.Fatalf("warnings=%q, text=%q, isExpected=%t", warnings, text, isExpected)
	}
}
