// Package provider keeps a peer's registrations saved. It connects package registration, which
// decides what to send, to the network, the clock, the authorities' tickets and the disk.
//
// What the user asked for is stored before anything is sent, so a restart resumes
// every registration and every unfinished withdrawal. No server is trusted: only
// a quorum certificate with an inclusion proof counts as "saved".
package provider

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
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

	errSuperseded = errors.New("a later call for the same topic replaced it")
)

// NotSavedError reports that a call ended without a receipt. Unless Cause is
// ErrTopicLimit or a later call, the provider keeps trying in the background.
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
	Clock    *clock.Clock
	// BandwidthBudget, in bit/s, paces the escalations, unless they need more. If IsBudgetFixed is set, Advertise then fails.
	BandwidthBudget int
	IsBudgetFixed   bool
	// RequestTicket and ReleaseTicket are the methods of enrollment.Client.
	RequestTicket func(ctx context.Context, topic record.TopicID, unitCount int) (*epoch.Ticket, error)
	ReleaseTicket func(ctx context.Context, topic record.TopicID) error
	// FindRecord is seeker.Seeker.FindRecord.
	FindRecord func(ctx context.Context, topic record.TopicID, provider record.PublicKey) (*record.Record, *snapshot.ManifestEntry, error)
	// GetPublicAddress returns the peer's external address, or the zero value while it is unknown.
	GetPublicAddress func() netip.AddrPort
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
	// releaseCount is the number of topic slots that are being released.
	releaseCount atomic.Int64

	// storeMutex orders changes of a topic's files with changes of its latest operation.
	// It is acquired before mutex, which is never held during I/O.
	storeMutex sync.Mutex
	mutex      sync.Mutex
	// operations holds the latest operation of each topic, until it is a saved withdrawal.
	operations map[record.TopicID]*operation
	workers    map[record.TopicID]*worker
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
		operations:   map[record.TopicID]*operation{},
		workers:      map[record.TopicID]*worker{},
	}
	p.directory = &directoryCache{provider: p}
	intents, err := p.store.loadIntents(p.getParameters())
	if err != nil {
		return nil, err
	}
	p.ctx, p.cancel = context.WithCancelCause(context.Background())
	for _, stored := range intents {
		resumed := newOperation(stored)
		resumed.isResumed = true
		p.startOperation(resumed)
	}
	return p, nil
}

// CheckStore returns the error that New would for the stored registrations. It uses only the Genesis,
// FS, Directory and Logger of config.
func CheckStore(config Config) error {
	_, err := store{config.FS, config.Directory, config.Logger}.loadIntents(&config.Genesis.Parameters)
	return err
}

// Close stops renewing and waits for the provider's goroutines. It withdraws nothing.
func (p *Provider) Close() {
	p.storeMutex.Lock()
	p.cancel(ErrClosed)
	p.storeMutex.Unlock()
	p.tasks.Wait()
}

// Advertise registers the peer under topic, replacing any earlier advertisement,
// and returns once the record is saved. It is renewed until Withdraw. If ctx ends
// first, the error is a *NotSavedError and the provider keeps trying. If ctx has
// ended already, nothing changes.
func (p *Provider) Advertise(ctx context.Context, topic string, advertisement Advertisement) (*Confirmation, error) {
	return p.applyIntent(ctx, topic, func() (*Advertisement, error) { return &advertisement, nil })
}

// Withdraw ends the registration under topic and returns once the withdrawal is
// saved. The topic need not be known locally. Errors are as for Advertise.
func (p *Provider) Withdraw(ctx context.Context, topic string) (*Confirmation, error) {
	return p.applyIntent(ctx, topic, func() (*Advertisement, error) { return nil, nil })
}

// applyIntent calls buildAdvertisement with storeMutex held. A nil advertisement withdraws.
func (p *Provider) applyIntent(ctx context.Context, topic string, buildAdvertisement func() (*Advertisement, error)) (*Confirmation, error) {
	started, err := p.startIntent(ctx, topic, buildAdvertisement)
	if err != nil {
		return nil, err
	}
	select {
	case <-started.done:
		return started.getResult(nil)
	case <-p.ctx.Done():
		return started.getResult(ErrClosed)
	case <-ctx.Done():
		return started.getResult(ctx.Err())
	}
}

func (p *Provider) startIntent(ctx context.Context, topic string, buildAdvertisement func() (*Advertisement, error)) (*operation, error) {
	p.storeMutex.Lock()
	defer p.storeMutex.Unlock()
	advertisement, err := buildAdvertisement()
	if err != nil {
		return nil, err
	}
	validated, err := (&intent{Topic: topic, Advertisement: advertisement}).validate(p.getParameters())
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidArgument, err)
	}
	if err := ctx.Err(); err != nil {
		return nil, fmt.Errorf("registration is unchanged: topic=%q: %w", topic, err)
	}
	started, err := p.replaceOperation(validated)
	if err != nil {
		return nil, fmt.Errorf("store registration: topic=%q: %w", topic, err)
	}
	return started, nil
}

// replaceOperation stores next and starts working on it. Concurrent calls with equal intents share one record.
// It requires storeMutex.
func (p *Provider) replaceOperation(next *intent) (*operation, error) {
	p.mutex.Lock()
	current, count := p.operations[next.topicID], len(p.operations)
	p.mutex.Unlock()
	switch {
	case p.ctx.Err() != nil:
		return nil, ErrClosed
	case current == nil && count >= p.getParameters().TopicSlotCount:
		return nil, fmt.Errorf("%w: topic_slot_count=%d", ErrTopicLimit, count)
	case current != nil && !current.isDone() && !current.isResumed && current.intent.equals(next):
		return current, nil
	}
	if err := p.checkBandwidth(next); err != nil {
		return nil, err
	}
	stored := storedIntent{Intent: next, Since: p.config.Clock.Now().UnixMilli()}
	if next.isWithdrawal() {
		p.store.saveWithdrawal(stored)
	} else if err := p.store.saveIntent(stored); err != nil {
		return nil, err
	}
	started := newOperation(stored)
	started.isReplacement = current != nil && !current.intent.equals(next)
	p.startOperation(started)
	return started, nil
}

func (p *Provider) startOperation(next *operation) {
	topic := next.intent.topicID
	next.progress.QuorumSize = certificate.ComputeQuorumSize(p.getParameters().CohortSize)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if previous := p.operations[topic]; previous != nil {
		previous.finish(errSuperseded)
	}
	p.operations[topic] = next
	p.updateUplink()
	if p.workers[topic] == nil {
		p.workers[topic] = newWorker(p, topic)
		p.tasks.Go(p.workers[topic].run)
	}
	p.workers[topic].wake()
}

// changeOperation calls applyChange with storeMutex held, unless a later call has replaced current.
func (p *Provider) changeOperation(current *operation, applyChange func()) {
	p.storeMutex.Lock()
	defer p.storeMutex.Unlock()
	p.mutex.Lock()
	isLatest := p.operations[current.intent.topicID] == current
	p.mutex.Unlock()
	if isLatest {
		applyChange()
	}
}

// removeOperation forgets the topic of finished. It returns false if a later call has replaced finished.
func (p *Provider) removeOperation(finished *operation) (isRemoved bool) {
	p.changeOperation(finished, func() {
		p.store.removeTopic(finished.intent.topicID)
		p.mutex.Lock()
		defer p.mutex.Unlock()
		delete(p.operations, finished.intent.topicID)
		isRemoved = true
	})
	return isRemoved
}

// takeOperation returns the latest operation of topic. If there is none, the topic's worker must stop.
func (p *Provider) takeOperation(topic record.TopicID) *operation {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.operations[topic] == nil {
		delete(p.workers, topic)
	}
	return p.operations[topic]
}

func (p *Provider) wakeWorkers() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, w := range p.workers {
		w.wake()
	}
}

func (p *Provider) getParameters() *epoch.Parameters {
	return p.config.Genesis.GetParameters(p.config.Resolver.GetLatestHeader())
}
