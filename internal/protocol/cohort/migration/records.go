package migration

import (
	"bytes"
	"fmt"
	"slices"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/cohort/local"
	"example.com/cohortnet/internal/protocol/cohort/transfer"
)

const (
	callTimeout   = 5_000
	maxPageLength = 48_000
	// maxStateLength is twice the largest state, in bytes, that protocol version 1 could hand over.
	maxStateLength = 64 << 20
)

// recordSet is an immutable set of one cohort's verified registrations, with leases judged at timestamp.
type recordSet struct {
	scope     snapshot.Scope
	timestamp int64
	state     snapshot.State
	image     *transfer.Image // nil in a set that add did not return
	entries   []snapshot.Entry
}

// add returns r with those of entries that the cohort owns.
func (r *recordSet) add(entries []snapshot.Entry) *recordSet {
	state := r.state.Merge(r.scope, entries, r.timestamp).Advance(r.scope.Parameters, r.timestamp)
	return &recordSet{r.scope, r.timestamp, state, transfer.NewImage(state, transfer.Metadata{}), slices.Collect(state.Entries())}
}

// addUnverified is add after checking the signatures and tickets that verified lacks, and that no record is
// postdated at now. r.timestamp is no bound, because a cohort of version 1 can have run beyond it.
func (r *recordSet) addUnverified(registrations []snapshot.Registration, verified snapshot.State, now int64) (*recordSet, error) {
	entries, err := snapshot.ParseRegistrations(registrations)
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		if issuedAt := entry.Record.IssuedAt(); issuedAt > now+snapshot.MaxIssueLead {
			return nil, fmt.Errorf("%w: record with issuedAt=%d is postdated at now=%d", snapshot.ErrInvalid, issuedAt, now)
		}
	}
	if err := snapshot.VerifyEntries(r.scope.Parameters, r.scope.Header, entries, verified); err != nil {
		return nil, err
	}
	return r.add(entries), nil
}

// listAdditions returns the registrations of r that base, a subset, lacks.
func (r *recordSet) listAdditions(base *recordSet) (additions []snapshot.Registration) {
	for _, entry := range r.entries {
		held, _ := base.state.Find(&r.scope.Header.Layout, entry)
		if held.Grant != entry.Grant || !bytes.Equal(held.Record.Bytes(), entry.Record.Bytes()) {
			additions = append(additions, entry.Registration())
		}
	}
	return additions
}

func (r *recordSet) getPage(offset int) (page []snapshot.Registration) {
	for length := 0; offset >= 0 && offset < len(r.entries) && length < maxPageLength; offset++ {
		registration := r.entries[offset].Registration()
		length += len(registration.Record) + len(registration.Ticket)
		page = append(page, registration)
	}
	return page
}

func (r *recordSet) buildSeal() snapshot.Checkpoint {
	return snapshot.Checkpoint{
		Cohort: r.scope.Header.GetCohortID(r.scope.Index), Timestamp: r.timestamp, Kind: snapshot.KindLateSeal,
		Root: r.state.Root(), RecordCount: r.state.RecordCount(), Inventory: r.image.Digest(),
	}
}

// computeVoteDigest sets the incomplete flag: leases can have lapsed while the network was stopped,
// so the successors must give their providers time to return.
func (r *recordSet) computeVoteDigest() merkle.Hash {
	seal := r.buildSeal()
	return seal.ComputeVoteDigest(r.scope.Header.Network, true)
}

// callSeats sends request to seats of cohort, and passes each answer to handleResponse.
func callSeats(peer *local.Peer, cohort *epoch.Cohort, seats []int, request message.MigrationRequest, handleResponse func(seat int, response *message.MigrationResponse)) {
	peer.Call(cohort, seats, &message.HostRequest{Migration: &request}, callTimeout, func(seat int, response *message.HostResponse) {
		if response.Migration != nil {
			handleResponse(seat, response.Migration)
		}
	})
}

// download fetches the record set with the digest inventory from one seat, page by page. It ends
// silently if that seat fails.
type download struct {
	peer      *local.Peer
	cohort    *epoch.Cohort
	seat      int
	inventory merkle.Hash
	// known gives the scope and the timestamp, and entries that need no verification.
	known        *recordSet
	handleResult func(*recordSet)

	registrations []snapshot.Registration
	length        int
	requestedAt   int64
}

// isRunning is false for a nil download.
func (d *download) isRunning() bool { return d != nil && d.peer.Now < d.requestedAt+callTimeout }

func (d *download) requestPage() {
	d.requestedAt = d.peer.Now
	scope := d.known.scope
	page := &message.MigrationPage{Inventory: d.inventory, Offset: len(d.registrations)}
	callSeats(d.peer, d.cohort, []int{d.seat}, message.MigrationRequest{Cohort: scope.Header.GetCohortID(scope.Index), Page: page}, d.addPage)
}

func (d *download) addPage(_ int, response *message.MigrationResponse) {
	const overheadLength = 64 // bounds the count of empty registrations
	d.registrations = append(d.registrations, response.Registrations...)
	for _, registration := range response.Registrations {
		d.length += overheadLength + len(registration.Record) + len(registration.Ticket)
	}
	if len(response.Registrations) > 0 && d.length <= maxStateLength {
		d.requestPage()
		return
	}
	empty := recordSet{scope: d.known.scope, timestamp: d.known.timestamp}
	if result, err := empty.addUnverified(d.registrations, d.known.state, d.peer.Now); err == nil && result.image.Digest() == d.inventory {
		d.handleResult(result)
	}
	d.registrations = nil
}
