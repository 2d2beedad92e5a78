// Package provider keeps a peer's registrations saved. It connects package registration, which
// decides what to send, to the network, the clock, the authorities' tickets and the disk.
//
// Each topic has a topicState, which keeps the last saved advertisement, the pending requests and the
// pending release apart. An advertisement is stored before it is sent, and a restart resumes the stored
// state unless the network shows a higher content version (spec/restart.md). No server is trusted: only a quorum certificate with
// an inclusion proof counts as "saved".
package provider

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node/discovery/clock"
	"example.com/cohortnet/internal/node/discovery/enrollment"
	"example.com/cohortnet/internal/node/discovery/resolver"
	"example.com/cohortnet/internal/protocol/registration"
	"example.com/cohortnet/internal/storage"
)

var (
	// ErrNotSaved matches every *NotSavedError.
	ErrNotSaved = errors.New("registration is not saved")
	// ErrInvalidArgument reports a malformed topic or advertisement. Do not retry.
	ErrInvalidArgument = errors.New("invalid registration")
	// ErrTopicLimit reports that the provider has no free topic slot, or too little bandwidth for the advertisement.
	ErrTopicLimit = enrollment.ErrTopicLimit
	// ErrClosed reports a call that was made after Close, or interrupted by it.
	ErrClosed = errors.New("provider is closed")
	// ErrSuperseded reports that a later call for the same topic replaced a write. A retry would undo that call.
	ErrSuperseded = errors.New("a later call for the same topic replaced it")
	// ErrNotStored reports a write that the data directory does not hold. An advertisement then has no
	// effect. A withdrawal does, but a restart can undo it until the provider's retries succeed.
	ErrNotStored = errors.New("cannot store the registration")
)

// NotSavedError reports that a call ended without a receipt. Unless Cause is
// ErrTopicLimit or ErrSuperseded, the provider keeps trying in the background.
type NotSavedError struct {
	Topic string
	// AckCount is the latest vote count that a coordinator reported. It is unverified.
	AckCount   int
	QuorumSize int
	Cause      error
}

func (e *NotSavedError) Error() string {
	return fmt.Sprintf("%v: topic=%q: ackCount=%d, quorumSize=%d: %v", ErrNotSaved, e.Topic, e.AckCount, e.QuorumSize, e.Cause)
}

// Unwrap returns ErrNotSaved and Cause.
func (e *NotSavedError) Unwrap() []error { return []error{ErrNotSaved, e.Cause} }

// Confirmation is the verified proof that a record is saved.
type Confirmation = registration.Confirmation

// Event reports a record twice: before it is first sent, with a nil Confirmation,
// and again if it is saved.
type Event struct {
	Topic        string
	Record       record.Record
	Confirmation *Confirmation
}

// Config holds a provider's dependencies. All but OnWrite are required.
type Config struct {
	Genesis  *epoch.Genesis
	Key      ed25519.PrivateKey
	Client   *rpc.Client
	Resolver *resolver.Resolver
	Clock    clock.Coarse
	// BandwidthBudget, in bit/s, paces the escalations, unless they need more. If IsBudgetFixed is set, Advertise then fails.
	BandwidthBudget int
	IsBudgetFixed   bool
	Authorities     *enrollment.Client
	// FindRecord is seeker.Seeker.FindRecord.
	FindRecord func(ctx context.Context, topic record.TopicID, provider record.PublicKey) (*record.Record, *snapshot.ManifestEntry, error)
	// GetPublicAddress returns the peer's external address, or the zero value while it is unknown.
	GetPublicAddress func() netip.AddrPort
	// FindReachability reports whether other hosts can reach address, the result of GetPublicAddress.
	FindReachability func(address netip.AddrPort) (isReachable, isKnown bool)
	FS               storage.FS
	// Directory holds the intent and the ticket of each registration.
	Directory string
	// OnWrite is called synchronously for every record, renewals and withdrawals included.
	OnWrite func(Event)
	Logger  *slog.Logger
}

// Provider is safe for concurrent use. It has one worker per topic.
type Provider struct {
	config        Config
	store         store
	directory     *directoryCache
	uplink        *registration.Uplink
	ticketLength  int
	startedAt     time.Time
	ctx           context.Context
	cancel        context.CancelCauseFunc
	tasks         sync.WaitGroup
	counters      counters
	exceedsBudget atomic.Bool

	// historyLock is held while withdrawalTimeFile is written. It guards storedHistory, the content of that file.
	historyLock   *semaphore.Weighted
	storedHistory withdrawalHistory

	// mutex guards the fields below and those of the workers. It is never held during I/O or OnWrite.
	mutex   sync.Mutex
	workers map[record.TopicID]*worker
	history withdrawalHistory
	// dropReasons holds why a stored registration or request was dropped in this run, until the next request for its topic.
	dropReasons map[record.TopicID]error
}

// New resumes the registrations and withdrawals stored in config.Directory.
func New(config Config) (*Provider, error) {
	if config.OnWrite == nil {
		config.OnWrite = func(Event) {}
	}
	p := &Provider{
		config:       config,
		store:        store{config.FS, config.Directory, config.Logger},
		uplink:       registration.NewUplink(config.BandwidthBudget),
		ticketLength: computeTicketLength(len(config.Genesis.Authorities)),
		startedAt:    time.Now(),
		historyLock:  semaphore.NewWeighted(1),
		workers:      map[record.TopicID]*worker{},
		dropReasons:  map[record.TopicID]error{},
	}
	p.directory = &directoryCache{Resolver: config.Resolver, provider: p}
	intents, err := p.store.loadIntents(p.getParameters())
	if err != nil {
		return nil, err
	}
	p.ctx, p.cancel = context.WithCancelCause(context.Background())
	p.history = p.store.loadHistory()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, stored := range intents {
		w := p.startWorker(stored.Intent.topicID, decodeState(stored))
		w.isResumed, w.disk.intent, w.disk.version = true, w.state.encodeState(), w.state.Known
	}
	p.updateUplink()
	p.tasks.Go(p.watchDirectory)
	return p, nil
}

// CheckStore returns the error that New would for the stored registrations. It uses only the Genesis,
// FS, Directory and Logger of config.
func CheckStore(config Config) error {
	_, err := store{config.FS, config.Directory, config.Logger}.loadIntents(&config.Genesis.Parameters)
	return err
}

// Close stops renewing, and waits for the provider's goroutines and their last writes to the disk. It withdraws nothing.
func (p *Provider) Close() {
	p.mutex.Lock()
	p.cancel(ErrClosed)
	p.mutex.Unlock()
	p.tasks.Wait()
}

// Advertise registers the peer under topic, replacing any earlier advertisement,
// and returns once the record is saved. It is renewed until Withdraw. If ctx ends
// first, the error is a *NotSavedError and the provider keeps trying. If ctx has
// ended already, nothing changes.
func (p *Provider) Advertise(ctx context.Context, topic string, advertisement Advertisement) (*Confirmation, error) {
	// startOperation needs the network's version. Before version 4, the record would omit the endorsement.
	for advertisement.hasOperator() && p.config.Resolver.GetLatestHeader() == nil && p.ctx.Err() == nil && request.Sleep(ctx, pollInterval) == nil {
		p.directory.refreshHeaders()
	}
	return p.applyIntent(ctx, topic, &advertisement, nil)
}

// Withdraw ends the registration under topic and returns once the withdrawal is
// saved. The topic need not be known locally. Errors are as for Advertise.
func (p *Provider) Withdraw(ctx context.Context, topic string) (*Confirmation, error) {
	return p.applyIntent(ctx, topic, nil, nil)
}

// applyIntent requests advertisement or, if applyChange is not nil, a change of the latest one. With neither, it withdraws.
func (p *Provider) applyIntent(ctx context.Context, topic string, advertisement *Advertisement, applyChange func(*Advertisement)) (*Confirmation, error) {
	w, started, err := p.startOperation(ctx, &intent{Topic: topic, Advertisement: advertisement}, applyChange)
	if err != nil {
		return nil, err
	}
	select {
	case <-started.done:
	case <-p.ctx.Done():
		err = ErrClosed
	case <-ctx.Done():
		err = ctx.Err()
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	started.waiterCount--
	return w.getResult(started, err)
}

// startOperation adds the caller to the waiters of the operation that it returns.
func (p *Provider) startOperation(ctx context.Context, requested *intent, applyChange func(*Advertisement)) (*worker, *operation, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if applyChange != nil {
		w, err := p.findAdvertisingWorker(requested.Topic)
		if err != nil {
			return nil, nil, err
		}
		requested = w.state.getLatestIntent().changeAdvertisement(applyChange)
	}
	next, err := requested.validate(p.getParameters())
	switch {
	case err != nil:
		return nil, nil, fmt.Errorf("%w: %w", ErrInvalidArgument, err)
	case next.isAdvertisement() && next.Advertisement.hasOperator() && p.lacksVersion(epoch.Version4):
		return nil, nil, fmt.Errorf("%w: an endorsement with an operator name requires protocol_version=%d", ErrInvalidArgument, epoch.Version4)
	case ctx.Err() != nil:
		return nil, nil, fmt.Errorf("registration is unchanged: topic=%q: %w", requested.Topic, ctx.Err())
	case p.ctx.Err() != nil:
		return nil, nil, ErrClosed
	}
	if err := cmp.Or(p.checkTopicCount(next), p.checkBandwidth(next)); err != nil {
		return nil, nil, fmt.Errorf("topic=%q: %w", next.Topic, err)
	}
	w := p.workers[next.topicID]
	if w == nil {
		w = p.startWorker(next.topicID, p.newTopicState(next.Topic))
	}
	delete(p.dropReasons, next.topicID)
	started := w.addOperation(next, applyChange)
	started.waiterCount++
	p.updateUplink()
	w.wake()
	return w, started, nil
}

// checkTopicCount fails if next is for a new topic, and the others take all slots. It requires p.mutex.
func (p *Provider) checkTopicCount(next *intent) error {
	topicCount := 0
	for _, w := range p.workers {
		if w.state.getLatestIntent() != nil {
			topicCount++
		}
	}
	switch w := p.workers[next.topicID]; {
	case topicCount < p.getParameters().TopicSlotCount || w != nil && w.state.getLatestIntent() != nil:
		return nil
	case next.isWithdrawal():
		return ErrNotAdvertised
	}
	return fmt.Errorf("%w: topic_slot_count=%d", ErrTopicLimit, p.getParameters().TopicSlotCount)
}

// getStartTimestamp returns the time of New on the corrected clock.
func (p *Provider) getStartTimestamp() int64 {
	return p.config.Clock.Now().Add(-time.Since(p.startedAt)).UnixMilli()
}

// lacksVersion reports whether the network is known to run an earlier protocol version.
func (p *Provider) lacksVersion(version int) bool {
	header := p.config.Resolver.GetLatestHeader()
	return header != nil && header.ProtocolVersion < version
}

// hasWorker reports whether any worker matches. It requires p.mutex.
func (p *Provider) hasWorker(isMatch func(*worker) bool) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(p.workers)), isMatch)
}

func (p *Provider) getParameters() *epoch.Parameters {
	return p.config.Genesis.GetParameters(p.config.Resolver.GetLatestHeader())
}
