package virtualnet

import (
	"context"
	"errors"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"example.com/cohortnet/internal/authority"
	"example.com/cohortnet/internal/authority/ledger"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/node"
	"example.com/cohortnet/internal/testing/testnet"
)

// blockInterval is about that of four authorities in different regions.
const blockInterval = 300 * time.Millisecond

// NewWithLedger returns a network without peers, whose only authority is a real one without a consensus protocol.
// It admits peers, reacts to their departures and draws the cohorts.
func NewWithLedger(t *testing.T, parameters epoch.Parameters) *Network {
	t.Helper()
	return NewWithSampledLedger(t, parameters, 0)
}

// NewWithSampledLedger is NewWithLedger with an epoch.Genesis.RosterSampleSize.
func NewWithSampledLedger(t *testing.T, parameters epoch.Parameters, rosterSampleSize int) *Network {
	t.Helper()
	genesis, secrets := generateNetwork(t, parameters)
	genesis.RosterSampleSize = rosterSampleSize
	if err := genesis.Finalize(); err != nil {
		t.Fatal(err)
	}
	n := Open(t, genesis, nil)
	started, err := authority.Start(authority.Config{
		Genesis: genesis, Secret: secrets[0], Directory: filepath.Join(n.directory, "authority"), Logger: testnet.NewLogger(t, "authority"),
		Conn: n.sockets.Listen(getAddress(authorityPort)), ProbeConn: n.sockets.Listen(getAddress(probePort)), Engine: startSoloEngine(genesis),
	})
	n.requireNoError(err)
	t.Cleanup(func() { n.requireNoError(started.Close()) })
	n.realAuthority = started
	return n
}

// MonitorCohorts makes the authority of NewWithLedger vote on stalled cohorts, as a real one does.
func (n *Network) MonitorCohorts() {
	stopped := make(chan error)
	go func() {
		stopped <- n.realAuthority.MonitorCohorts(n.t.Context(), func(config *node.Config) {
			config.Conn, config.Now = n.sockets.Listen(getAddress(monitorPort)), time.Now
		})
	}()
	n.t.Cleanup(func() { n.requireNoError(<-stopped) })
}

// soloEngine implements authority.Engine for one authority that never changes. It executes a block per blockInterval.
type soloEngine struct {
	startedAt time.Time
	cancel    context.CancelFunc
	goroutine sync.WaitGroup

	mutex        sync.RWMutex
	ledger       *ledger.Ledger
	transactions [][]byte
	committed    chan struct{}
}

func startSoloEngine(genesis *epoch.Genesis) *soloEngine {
	ctx, cancel := context.WithCancel(context.Background())
	e := &soloEngine{startedAt: time.Now(), cancel: cancel, ledger: ledger.New(genesis), committed: make(chan struct{})}
	e.goroutine.Go(func() {
		for request.Sleep(ctx, blockInterval) == nil {
			e.executeBlock()
		}
	})
	return e
}

func (e *soloEngine) executeBlock() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.ledger.ExecuteBlock(time.Now().UnixMilli(), e.transactions)
	close(e.committed)
	e.transactions, e.committed = nil, make(chan struct{})
}

func (e *soloEngine) Close() error {
	e.cancel()
	e.goroutine.Wait()
	return nil
}

func (e *soloEngine) ViewLedger(view func(*ledger.Ledger)) {
	e.mutex.RLock()
	defer e.mutex.RUnlock()
	view(e.ledger)
}

func (e *soloEngine) Committed() <-chan struct{} {
	e.mutex.RLock()
	defer e.mutex.RUnlock()
	return e.committed
}

func (e *soloEngine) SubmitTransaction(transaction []byte) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.transactions = append(e.transactions, transaction)
	return nil
}

func (e *soloEngine) GetContinuousDuration(*ledger.Ledger) time.Duration {
	return time.Since(e.startedAt)
}

func (*soloEngine) Now() time.Time                                       { return time.Now() }
func (*soloEngine) IsJoining() bool                                      { return false }
func (*soloEngine) IsBlockLossClaimed() bool                             { return false }
func (*soloEngine) IsSuperseded(*ledger.Ledger) bool                     { return false }
func (*soloEngine) CanContinue(*ledger.Ledger) bool                      { return true }
func (*soloEngine) ProbeQuorum(context.Context, epoch.AuthoritySet) bool { return false }
func (*soloEngine) History() *ledger.History                             { return &ledger.History{} }
func (*soloEngine) ListVersion1Admissions() []ledger.Version1Admission   { return nil }

func (*soloEngine) ListAppliedReplacements(*ledger.Ledger) []epoch.Replacement { return nil }
func (*soloEngine) AdoptAppliedReplacements([]epoch.Replacement) error         { return errors.ErrUnsupported }
