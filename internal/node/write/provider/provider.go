// Package provider keeps a peer's registrations saved: it signs records, submits
// them until it holds a verified receipt, renews them and withdraws them.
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
	"time"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node/discovery/clock"
	"example.com/cohortnet/internal/node/discovery/enrollment"
	"example.com/cohortnet/internal/node/discovery/resolver"
	"example.com/cohortnet/internal/storage"
)

var (
	// ErrNotSaved matches every *NotSavedError.
	ErrNotSaved = errors.New("registration is not saved")
	// ErrInvalidArgument reports a malformed topic or advertisement. Do not retry.
	ErrInvalidArgument = errors.New("invalid registration")
	// ErrTopicLimit reports that the provider has no free topic slot.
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
type Confirmation struct {
	Record     record.Record
	Receipt    *snapshot.Receipt
	AckCount   int
	QuorumSize int
	CohortSize int
	ExpiresAt  time.Time
}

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
	// RequestTicket is admission.Client.RequestTicket.
	RequestTicket func(ctx context.Context, topic record.TopicID, unitCount ...int) (*epoch.Ticket, error)
	// ReleaseTicket is enrollment.Client.ReleaseTicket.
	ReleaseTicket func(ctx context.Context, topic record.TopicID) error
	// GetPublicAddress returns the peer's external address, or the zero value while it is unknown.
	GetPublicAddress func() netip.AddrPort
	FS               storage.FS
	// Directory holds the intent and the ticket of each registration.
	Directory string
	// OnWrite is called synchronously for every record, renewals and withdrawals included.
	OnWrite func(Event)
	Logger  *slog.Logger
}

// Provider is safe for concurrent use. It has one goroutine per registration.
type Provider struct {
	config    Config
	startedAt time.Time
	ctx       context.Context
	cancel    context.CancelCauseFunc
	workers   sync.WaitGroup
	counters  counters

	// storeMutex orders changes of a registration's file with changes of its map entry.
	// It is acquired before mutex, which is never held during I/O.
	storeMutex    sync.Mutex
	mutex         sync.Mutex
	registrations map[record.TopicID]*registration
	lastIssuedAt  int64
}

// New resumes the registrations and withdrawals stored in config.Directory.
func New(config Config) (*Provider, error) {
	intents, err := loadIntents(config.FS, config.Directory, config.Genesis)
	if err != nil {
		return nil, err
	}
	if config.OnWrite == nil {
		config.OnWrite = func(Event) {}
	}
	p := &Provider{config: config, startedAt: time.Now(), registrations: make(map[record.TopicID]*registration)}
	p.ctx, p.cancel = context.WithCancelCause(context.Background())
	for _, stored := range intents {
		p.startRegistration(stored)
	}
	return p, nil
}

// Close stops renewing and waits for the provider's goroutines. It withdraws nothing.
func (p *Provider) Close() {
	p.storeMutex.Lock()
	p.cancel(ErrClosed)
	p.storeMutex.Unlock()
	p.workers.Wait()
}

// Advertise registers the peer under topic, replacing any earlier advertisement,
// and returns once the record is saved. It is renewed until Withdraw. If ctx ends
// first, the error is a *NotSavedError and the provider keeps trying.
func (p *Provider) Advertise(ctx context.Context, topic string, advertisement Advertisement) (*Confirmation, error) {
	return p.applyIntent(ctx, intent{Topic: topic, Advertisement: &advertisement})
}

// Withdraw ends the registration under topic and returns once the withdrawal is
// saved. The topic need not be known locally. Errors are as for Advertise.
func (p *Provider) Withdraw(ctx context.Context, topic string) (*Confirmation, error) {
	return p.applyIntent(ctx, intent{Topic: topic})
}

func (p *Provider) applyIntent(ctx context.Context, requested intent) (*Confirmation, error) {
	validated, err := requested.validate(p.config.Genesis)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidArgument, err)
	}
	r, err := p.replaceRegistration(validated)
	if err != nil {
		return nil, fmt.Errorf("store registration: topic=%q: %w", requested.Topic, err)
	}
	return r.waitUntilSaved(ctx)
}

// replaceRegistration stores next and starts working on it. Concurrent calls with
// equal intents share one record.
func (p *Provider) replaceRegistration(next *intent) (*registration, error) {
	p.storeMutex.Lock()
	defer p.storeMutex.Unlock()
	p.mutex.Lock()
	current, count := p.registrations[next.topicID], len(p.registrations)
	p.mutex.Unlock()
	switch {
	case p.ctx.Err() != nil:
		return nil, ErrClosed
	case current == nil && count >= p.config.Genesis.Parameters.TopicSlotCount:
		return nil, fmt.Errorf("%w: topic_slot_count=%d", ErrTopicLimit, count)
	case current != nil && current.getProgress().confirmation == nil && current.intent.equals(next):
		return current, nil
	}
	if err := next.save(p.config.FS, p.config.Directory); err != nil {
		return nil, err
	}
	return p.startRegistration(next), nil
}

func (p *Provider) startRegistration(next *intent) *registration {
	r := &registration{provider: p, intent: next, saved: make(chan struct{}), stopped: make(chan struct{})}
	r.ctx, r.cancel = context.WithCancelCause(p.ctx)
	r.progress.quorumSize = certificate.ComputeQuorumSize(p.config.Genesis.Parameters.CohortSize)

	p.mutex.Lock()
	defer p.mutex.Unlock()
	previous := p.registrations[next.topicID]
	p.registrations[next.topicID] = r
	var previousStopped <-chan struct{}
	if previous != nil {
		previous.cancel(errSuperseded)
		previousStopped = previous.stopped
	}
	p.workers.Go(func() { r.run(previousStopped) })
	return r
}

// removeRegistration forgets r unless a later call has replaced it.
func (p *Provider) removeRegistration(r *registration) {
	p.storeMutex.Lock()
	defer p.storeMutex.Unlock()
	if errors.Is(context.Cause(r.ctx), errSuperseded) {
		return
	}
	_ = p.config.FS.Remove(r.getGrantPath()) // absent if no ticket was granted
	if err := p.config.FS.Remove(r.intent.getPath(p.config.Directory)); err != nil {
		p.config.Logger.Warn("cannot remove a finished registration", "topic", r.intent.Topic, "error", err)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delete(p.registrations, r.intent.topicID)
}

// reserveIssueTime returns the first time from earliest on that exceeds all earlier
// results. The issue time is the sequence number of a record.
func (p *Provider) reserveIssueTime(earliest int64) int64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.lastIssuedAt = max(p.lastIssuedAt+1, earliest)
	return p.lastIssuedAt
}
