package provider

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"time"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/hedge"
	"example.com/cohortnet/internal/network/rpc"
)

const (
	// fanOut coordinators receive a record at once. With 20% liars, all of them lie
	// for 0.16% of records; with three it would be 0.8%, too close to the 99th percentile.
	fanOut = 4
	// retryFanOut applies after an attempt has timed out. The cohort then holds the record already or
	// has no quorum, and all of its providers are waiting too.
	retryFanOut = 2
	// roundMargin is the time that a round needs beyond the round interval.
	roundMargin = 500 * time.Millisecond
	// attemptTimeout exceeds the 3 s for which a seat holds a submission.
	attemptTimeout = 5 * time.Second
	refreshTimeout = time.Second
	// An attempt ends early once maxObjectionCount seats have replied that their
	// generation is over or provisional. One such reply could be a lie.
	maxObjectionCount = 3
)

var (
	errNoReceipt       = errors.New("no coordinator returned a receipt")
	errGenerationEnded = errors.New("the cohort's generation has ended")
	errOutdated        = errors.New("the cohort holds a later record of the same key")
	errNoAddress       = errors.New("the external address is unknown, and the advertisement has no addresses")
)

// attemptSave makes one attempt to obtain a receipt from the cohort that owns the record.
func (r *registration) attemptSave() (*Confirmation, error) {
	config := &r.provider.config
	if err := r.ensureTicket(attemptTimeout, ticketTimeout); err != nil {
		return nil, err
	}

	ctx, cancel := context.WithTimeout(r.ctx, attemptTimeout)
	defer cancel()
	header, cohort, err := r.resolveOwner(ctx)
	if err != nil {
		return nil, err
	}
	r.updateProgress(func(state *progress) { state.quorumSize = cohort.Keys.QuorumSize() })
	s := submission{registration: r, header: header, cohort: cohort}
	if err = config.Clock.Synchronize(ctx, cohort); err == nil {
		err = r.prepareRecord()
	}
	if err == nil {
		err = s.run(ctx)
	}
	if err != nil && config.Resolver.GetLatestGeneration() == header.Generation {
		refreshCtx, cancelRefresh := context.WithTimeout(r.ctx, refreshTimeout)
		defer cancelRefresh()
		_ = config.Resolver.Refresh(refreshCtx) // the next attempt uses whatever header is then known
	}
	return s.confirmation, err
}

func (r *registration) resolveOwner(ctx context.Context) (*epoch.Header, *epoch.Cohort, error) {
	config, topic := &r.provider.config, r.intent.topicID
	header, err := config.Resolver.ResolveActiveHeader(ctx)
	if err != nil {
		return nil, nil, err
	}
	shard := header.Layout.FindShard(topic, epoch.ComputePosition(topic, record.GetPublicKey(config.Key)))
	cohort, err := config.Resolver.GetCohort(ctx, header, header.Layout.FindCohort(shard))
	return header, cohort, err
}

// prepareRecord signs a new record, unless the previous attempt's record still has
// three quarters of its lease and the current address.
func (r *registration) prepareRecord() error {
	config := &r.provider.config
	now := config.Clock.Now().UnixMilli()
	if r.record != nil && !r.hasAddressChanged() {
		lease := cmp.Or(r.record.ExpiresAt()-r.record.IssuedAt(), config.Genesis.Parameters.MaxLease)
		if now < r.record.IssuedAt()+lease/4 {
			return nil
		}
	}
	if r.record = nil; r.hasAddressChanged() {
		r.grant.PublicAddress = config.GetPublicAddress()
	}
	if r.intent.usesPublicAddress() && !r.grant.PublicAddress.IsValid() {
		return errNoAddress
	}
	signed, err := record.Sign(config.Key, r.intent.buildContent(config.Genesis, r.provider.reserveIssueTime(now), r.grant.PublicAddress))
	if err != nil {
		return err
	}
	r.record = &signed
	config.OnWrite(Event{Topic: r.intent.Topic, Record: signed})
	return nil
}

// submission is one hedged request for a receipt from one cohort.
type submission struct {
	*registration
	header *epoch.Header
	cohort *epoch.Cohort

	confirmation   *Confirmation
	err            error
	objectionCount int
}

// run returns nil exactly if it sets s.confirmation.
func (s *submission) run(ctx context.Context) error {
	config := &s.provider.config
	s.provider.counters.submissions.Add(1)
	request := &message.SubmitRequest{
		Generation:   s.header.Generation,
		Registration: snapshot.Registration{Record: s.record.Bytes(), Ticket: codec.Encode(s.grant.Ticket)},
	}
	callCount, preferredCount := fanOut, epoch.CoordinatorCount
	if s.stalledGeneration == s.header.Generation {
		callCount, preferredCount = retryFanOut, epoch.ProposerCount
	}
	s.err = errNoReceipt
	_ = hedge.Race[*message.SubmitResponse]{ // s.err is more specific than the race's error
		InitialCount: callCount,
		HedgeCount:   callCount,
		HedgeDelay:   time.Duration(config.Genesis.Parameters.RoundInterval)*time.Millisecond + roundMargin,
		CallTimeout:  attemptTimeout,
		Next:         hedge.Iterate(listProposers(s.cohort, preferredCount)),
		Call:         rpc.Submit.Prepare(config.Client, request),
		Handle:       s.handleResponse,
	}.Run(ctx)
	if s.stalledGeneration = 0; ctx.Err() != nil {
		s.stalledGeneration = s.header.Generation
	}
	return s.err
}

func (s *submission) handleResponse(_ netip.AddrPort, response *message.SubmitResponse, err error) hedge.Verdict {
	if err == nil {
		err = s.checkResponse(response)
	}
	switch s.err = err; {
	case err == nil || errors.Is(err, errOutdated):
		return hedge.Done
	case errors.Is(err, rpc.ErrOverloaded) || errors.Is(err, errNoReceipt):
		return hedge.Wait
	case errors.Is(err, errGenerationEnded) || errors.Is(err, snapshot.ErrProvisional):
		if s.objectionCount++; s.objectionCount == maxObjectionCount {
			return hedge.Done
		}
		return hedge.Wait
	}
	return hedge.Replace
}

func (s *submission) checkResponse(response *message.SubmitResponse) error {
	if response.Receipt == nil {
		if response.ActiveGeneration > s.header.Generation {
			return errGenerationEnded
		}
		s.updateProgress(func(state *progress) { state.ackCount = min(max(response.AckCount, 0), state.quorumSize-1) })
		return errNoReceipt
	}

	saved, err := response.Receipt.Verify(s.header, s.cohort)
	switch {
	case errors.Is(err, snapshot.ErrProvisional):
		s.provider.counters.provisional.Add(1)
		return err
	case err != nil:
	case bytes.Equal(saved.Bytes(), s.record.Bytes()):
		s.confirmation = &Confirmation{
			Record:     *s.record,
			Receipt:    response.Receipt,
			AckCount:   response.Receipt.Index.Certificate.Multisignature.Signers.Count(),
			QuorumSize: s.cohort.Keys.QuorumSize(),
			CohortSize: len(s.cohort.Members),
			ExpiresAt:  time.UnixMilli(saved.ExpiresAt()),
		}
		return nil
	case saved.Provider() == s.record.Provider() && saved.Topic() == s.record.Topic() && saved.Supersedes(*s.record):
		s.provider.reserveIssueTime(saved.IssuedAt())
		s.record = nil
		return errOutdated
	default:
		err = fmt.Errorf("%w: receipt is for another record", snapshot.ErrInvalid)
	}
	s.provider.counters.invalidReceipts.Add(1)
	return err
}

// listProposers returns the first preferredCount proposers in random order, followed by the others.
func listProposers(cohort *epoch.Cohort, preferredCount int) []netip.AddrPort {
	addresses := make([]netip.AddrPort, min(len(cohort.Members), epoch.ProposerCount))
	for seat := range addresses {
		addresses[seat] = cohort.Members[seat].Address
	}
	rand.Shuffle(min(len(addresses), preferredCount), func(i, j int) { addresses[i], addresses[j] = addresses[j], addresses[i] })
	return addresses
}
