package cohortp2p

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/discovery"
	"golang.org/x/sync/semaphore"

	"example.com/cohortnet"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/frontend/cidtopic"
)

const (
	// ProvideLifetime is how long Provide lasts: that of a DHT provider record, which callers assume.
	ProvideLifetime = 48 * time.Hour

	// saveTimeout bounds a write, because go-libp2p passes contexts without a deadline.
	saveTimeout         = 30 * time.Second
	maintenanceInterval = time.Second
	// startTimeout lets a write start. The node completes it in the background.
	startTimeout = 20 * time.Millisecond
	// addressBudget is the part of a record, in bytes, that its other fields leave for addresses.
	addressBudget = record.MaxLength - 256
)

// advertisement is what the callers of one topic asked for. The node renews a registration indefinitely,
// but a go-libp2p caller ends one by not repeating it, so the router withdraws it once no call is running
// and the last of their lifetimes has ended.
type advertisement struct {
	runningCallCount int
	endsAt           time.Time
	addresses        []string
	// writeLock keeps a call's write from superseding that of another.
	writeLock *semaphore.Weighted
}

func (a *advertisement) hasEnded() bool { return a.runningCallCount == 0 && time.Now().After(a.endsAt) }

// recordWrite remembers addresses if err shows that the node has saved them, or keeps trying to.
func (a *advertisement) recordWrite(addresses []string, err error) {
	if err == nil || errors.Is(err, cohortnet.ErrNotSaved) {
		a.addresses = addresses
	}
}

// Advertise implements discovery.Advertiser. It returns once the registration is saved, and
// keeps it for the returned TTL, or until the end of another call's lifetime if that is later.
func (r *Router) Advertise(ctx context.Context, namespace string, options ...discovery.Option) (time.Duration, error) {
	var settings discovery.Options
	if err := settings.Apply(options...); err != nil {
		return 0, err
	}
	if settings.Ttl < 0 {
		return 0, fmt.Errorf("%w: ttl=%s is negative", cohortnet.ErrInvalidArgument, settings.Ttl)
	}
	lifetime := cmp.Or(settings.Ttl, time.Duration(r.node.Parameters().DefaultLease)*time.Millisecond)
	if err := r.advertiseTopic(ctx, cidtopic.HashNamespace(namespace), lifetime); err != nil {
		return 0, err
	}
	return lifetime, nil
}

// Provide implements routing.ContentProviding. It does nothing unless announce is set.
// Each key takes one of the node's topic slots.
func (r *Router) Provide(ctx context.Context, key cid.Cid, announce bool) error {
	if !key.Defined() {
		return fmt.Errorf("%w: the CID is undefined", cohortnet.ErrInvalidArgument)
	}
	if !announce {
		return nil
	}
	return r.advertiseTopic(ctx, cidtopic.GetName(key), ProvideLifetime)
}

// Withdraw ends Advertise for namespace, and returns once the withdrawal is saved.
func (r *Router) Withdraw(ctx context.Context, namespace string) error {
	return r.withdrawTopic(ctx, cidtopic.HashNamespace(namespace))
}

// StopProviding ends Provide for key, and returns once the withdrawal is saved.
func (r *Router) StopProviding(ctx context.Context, key cid.Cid) error {
	return r.withdrawTopic(ctx, cidtopic.GetName(key))
}

func (r *Router) advertiseTopic(ctx context.Context, topic string, lifetime time.Duration) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, saveTimeout)
	defer cancel()
	r.mutex.Lock()
	current := cmp.Or(r.advertisements[topic], &advertisement{writeLock: semaphore.NewWeighted(1)})
	current.runningCallCount++
	r.advertisements[topic] = current
	r.mutex.Unlock()

	err := r.saveAdvertisement(ctx, topic, current)

	r.mutex.Lock()
	defer r.mutex.Unlock()
	current.runningCallCount--
	if endsAt := time.Now().Add(lifetime); endsAt.After(current.endsAt) { // callers count the TTL from the return
		current.endsAt = endsAt
	}
	return err
}

func (r *Router) saveAdvertisement(ctx context.Context, topic string, current *advertisement) error {
	if err := current.writeLock.Acquire(ctx, 1); err != nil {
		return fmt.Errorf("%w: wait for an earlier call for the same topic: %w", cohortnet.ErrNotSaved, err)
	}
	defer current.writeLock.Release(1)
	addresses := r.listAddresses()
	r.mutex.Lock()
	isWithdrawn := r.advertisements[topic] != current
	r.mutex.Unlock()
	if isWithdrawn {
		return fmt.Errorf("%w: %w", cohortnet.ErrNotSaved, cohortnet.ErrSuperseded)
	}
	_, err := r.node.Advertise(ctx, topic, cohortnet.Advertisement{Addresses: addresses})
	r.mutex.Lock()
	defer r.mutex.Unlock()
	current.recordWrite(addresses, err)
	return err
}

func (r *Router) withdrawTopic(ctx context.Context, topic string) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, saveTimeout)
	defer cancel()
	r.mutex.Lock()
	delete(r.advertisements, topic)
	r.mutex.Unlock()
	_, err := r.node.Withdraw(ctx, topic)
	return err
}

// listAddresses returns as many of the host's dialable addresses as fit a record.
func (r *Router) listAddresses() (addresses []string) {
	remainingLength := addressBudget
	for _, address := range rankAddresses(r.host.Addrs()) {
		text := address.String()
		if r.isDialable(address) && len(addresses) < record.MaxAddressCount && len(text) <= min(remainingLength, record.MaxAddressLength) {
			addresses, remainingLength = append(addresses, text), remainingLength-len(text)
		}
	}
	if len(addresses) == 0 {
		// An empty list would advertise the cohortnet socket, which does not speak libp2p.
		return []string{"/p2p/" + r.host.ID().String()}
	}
	slices.Sort(addresses)
	return addresses
}

func (r *Router) maintainAdvertisements(ctx context.Context) {
	for ticks := time.Tick(maintenanceInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		r.mutex.Lock()
		maps.DeleteFunc(r.advertisements, func(_ string, current *advertisement) bool { return current.hasEnded() })
		r.mutex.Unlock()
		for _, registration := range r.node.Status().Registrations {
			if registration.Withdrawing {
				continue
			}
			if err := r.reconcileTopic(ctx, registration.Topic); err != nil && ctx.Err() == nil && !errors.Is(err, context.DeadlineExceeded) {
				r.logger.Warn("cannot update a registration", "topic", registration.Topic, "error", err)
			}
		}
	}
}

// reconcileTopic withdraws a registration that has ended or is left from an earlier run, and
// replaces one whose addresses are outdated, unless that would supersede a running call.
func (r *Router) reconcileTopic(ctx context.Context, topic string) error {
	id, err := record.NewTopicID(topic) // An application without the router stores the name.
	if err != nil {
		return err
	}
	addresses := r.listAddresses()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	switch current := r.advertisements[cidtopic.FormatID(id)]; {
	case current == nil:
		_, err = r.node.Withdraw(ctx, topic)
	case current.runningCallCount == 0 && !slices.Equal(current.addresses, addresses):
		_, err = r.node.Advertise(ctx, topic, cohortnet.Advertisement{Addresses: addresses})
		current.recordWrite(addresses, err)
	}
	return err
}
