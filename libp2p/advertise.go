package cohortp2p

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/discovery"
	"golang.org/x/sync/semaphore"

	"example.com/cohortnet"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/frontend/cidtopic"
)

const (
	// ProvideLifetime is how long Provide lasts: that of a DHT provider record, which callers assume.
	ProvideLifetime = 48 * time.Hour

	// saveTimeout bounds a write, because go-libp2p passes contexts without a deadline.
	saveTimeout         = 30 * time.Second
	maintenanceInterval = time.Second
	// gracePeriod extends every lifetime, because go-libp2p-pubsub repeats a call only after its TTL has passed.
	gracePeriod = 5 * time.Second
	// startTimeout lets a write start. The node completes it in the background.
	startTimeout = 20 * time.Millisecond
	// addressBudget is the part of a record, in bytes, that its other fields leave for addresses.
	addressBudget = record.MaxLength - 256
	// unitAddressBudget is that part of a record that every ticket covers.
	unitAddressBudget = epoch.UnitLength - 256
)

// advertisement is what the callers of one topic asked for. The node renews a registration indefinitely,
// but a go-libp2p caller ends one by not repeating it, so the router withdraws it once no call is running
// and the last of their lifetimes has ended.
type advertisement struct {
	runningCallCount int
	endsAt           time.Time
	// isSuspended is set once the router has withdrawn the registration because no current address was admitted.
	isSuspended bool
	// writeLock keeps a call's write from superseding that of another.
	writeLock *semaphore.Weighted
}

func (a *advertisement) hasEnded() bool {
	return a.runningCallCount == 0 && time.Since(a.endsAt) > gracePeriod
}

// Advertise implements discovery.Advertiser. It returns once the registration is saved, and
// keeps it for 5 s beyond the returned TTL, or beyond another call's lifetime if that ends later.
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
	addresses := r.prepareAddresses(ctx, topic, current)
	r.mutex.Lock()
	isWithdrawn := r.advertisements[topic] != current
	r.mutex.Unlock()
	if isWithdrawn {
		return fmt.Errorf("%w: %w", cohortnet.ErrNotSaved, cohortnet.ErrSuperseded)
	}
	_, err := r.node.Advertise(ctx, topic, cohortnet.Advertisement{Addresses: addresses})
	return err
}

// prepareAddresses returns the Addresses for a call's write, and starts the interim write that must precede it.
func (r *Router) prepareAddresses(ctx context.Context, topic string, current *advertisement) []string {
	addresses := r.listAddresses()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.advertisements[topic] == current {
		r.startInterimAdvertisement(ctx, topic, addresses)
	}
	return r.formatAddresses(addresses)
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

// listAddresses returns as many of the host's dialable addresses as fit a record, in the order of rankAddresses.
func (r *Router) listAddresses() (addresses []string) {
	remainingLength := addressBudget
	for _, address := range rankAddresses(r.host.Addrs()) {
		text := address.String()
		if r.isDialable(address) && len(addresses) < record.MaxAddressCount && len(text) <= min(remainingLength, record.MaxAddressLength) {
			addresses, remainingLength = append(addresses, text), remainingLength-len(text)
		}
	}
	return addresses
}

// formatAddresses returns the Addresses of an advertisement for a part of listAddresses.
func (r *Router) formatAddresses(addresses []string) []string {
	if len(addresses) == 0 {
		// An empty list would advertise the cohortnet socket, which does not speak libp2p.
		return []string{"/p2p/" + r.host.ID().String()}
	}
	return slices.Sorted(slices.Values(addresses))
}

func (r *Router) maintainAdvertisements(ctx context.Context) {
	for ticks := time.Tick(maintenanceInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		for _, topic := range r.listMaintainedTopics() {
			if err := r.reconcileTopic(ctx, topic); err != nil && ctx.Err() == nil {
				r.logger.Warn("cannot update a registration", "topic", topic, "error", err)
			}
		}
	}
}

// listMaintainedTopics deletes the advertisements that have ended, and returns the topics that are registered or suspended.
func (r *Router) listMaintainedTopics() (topics []string) {
	for _, registration := range r.peer.Status().Registrations {
		if !registration.Withdrawing {
			topics = append(topics, registration.Topic)
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	maps.DeleteFunc(r.advertisements, func(_ string, current *advertisement) bool { return current.hasEnded() })
	for topic, current := range r.advertisements {
		if current.isSuspended && !slices.Contains(topics, topic) {
			topics = append(topics, topic)
		}
	}
	return topics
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
	switch current := r.advertisements[cidtopic.FormatID(id)]; {
	case current == nil:
		return r.startWithdrawal(ctx, topic)
	case current.runningCallCount == 0:
		return r.updateAddresses(ctx, topic, current, addresses)
	}
	return nil
}

// updateAddresses makes the node advertise the longest prefix of addresses that its limits admit. If they admit none, it
// removes the former addresses, and suspends the registration if the host has only other addresses. It requires r.mutex.
func (r *Router) updateAddresses(ctx context.Context, topic string, current *advertisement, addresses []string) error {
	r.startInterimAdvertisement(ctx, topic, addresses)
	advertised, _, err := r.peer.GetRegistration(topic)
	if err != nil && !current.isSuspended {
		return err
	}
	isFormer := func(address string) bool { return !slices.Contains(addresses, address) }
	candidates := [][]string{addresses}
	for count := len(addresses) - 1; count > 0; count-- {
		candidates = append(candidates, addresses[:count])
	}
	if remaining := slices.DeleteFunc(slices.Clone(advertised.Addresses), isFormer); len(remaining) > 0 {
		candidates = append(candidates, remaining)
	}
	var limitErr error
	for _, candidate := range candidates {
		if candidate = r.formatAddresses(candidate); slices.Equal(candidate, advertised.Addresses) {
			return nil
		}
		if err := r.startAdvertisement(ctx, topic, candidate); !errors.Is(err, cohortnet.ErrTopicLimit) {
			return errors.Join(limitErr, err)
		} else if limitErr == nil {
			limitErr = err
		}
	}
	if err != nil { // The registration is already suspended.
		return nil
	}
	if len(addresses) == 0 { // The address can return, and a node above its budget would not admit the topic again.
		return nil
	}
	current.isSuspended = true
	return errors.Join(fmt.Errorf("withdrawn until a current address is admitted: %w", limitErr), r.startWithdrawal(ctx, topic))
}

// startInterimAdvertisement replaces a former address with addresses[0] if addresses can need a larger ticket.
// Until the authorities grant that, the node renews the write before the whole list. It requires r.mutex.
func (r *Router) startInterimAdvertisement(ctx context.Context, topic string, addresses []string) {
	advertised, _, _ := r.peer.GetRegistration(topic) // A failure has no addresses.
	isFormer := func(address string) bool { return !slices.Contains(addresses, address) }
	if len(strings.Join(addresses, "")) > unitAddressBudget && slices.ContainsFunc(advertised.Addresses, isFormer) {
		_ = r.startAdvertisement(ctx, topic, addresses[:1]) // The write of the whole list reports a failure.
	}
}

func (r *Router) startAdvertisement(ctx context.Context, topic string, addresses []string) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	_, err := r.peer.Advertise(ctx, topic, cohortnet.Advertisement{Addresses: addresses})
	return ignoreTimeout(err)
}

func (r *Router) startWithdrawal(ctx context.Context, topic string) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	_, err := r.peer.Withdraw(ctx, topic)
	return ignoreTimeout(err)
}

// ignoreTimeout returns nil for the end of startTimeout. The next reconciliation repeats a write that has not started.
func ignoreTimeout(err error) error {
	if errors.Is(err, context.DeadlineExceeded) {
		return nil
	}
	return err
}
