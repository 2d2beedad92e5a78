package migration

import (
	"crypto/ed25519"
	"slices"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/cohort/local"
)

// downloadsPerPoll limits starts rather than running downloads, so that slow liars hold up nobody.
const downloadsPerPoll = 2

// memberLog is what a coordinator knows of one member's log. Only the member's first answer counts,
// so liars can change the union once each.
type memberLog struct {
	inventory *merkle.Hash
	download  *download
}

// coordinator collects the seal of the union of its members' logs.
type coordinator struct {
	seat    local.Seat
	members []memberLog
	// merged holds the logs that union covers, by inventory digest.
	merged map[merkle.Hash]*recordSet
	union  *recordSet
	ballot *ballot // nil until a quorum's logs are merged
}

// ballot holds the votes for one union.
type ballot struct {
	records   *recordSet
	collector *certificate.Collector
	voters    certificate.Bitmap
	retryAt   int64
}

func newCoordinator(seat local.Seat, stored *recordSet) *coordinator {
	merged := map[merkle.Hash]*recordSet{stored.image.Digest(): stored}
	return &coordinator{seat: seat, members: make([]memberLog, len(seat.Cohort.Members)), merged: merged, union: stored}
}

// pollMembers takes the next step with each member: learn its log's digest, merge its log, or get its vote.
func (c *coordinator) pollMembers() {
	var silent, unmerged, merged []int
	for _, seat := range c.seat.Peer.Random.Perm(len(c.members)) {
		switch member := &c.members[seat]; {
		case member.inventory == nil:
			silent = append(silent, seat)
		case c.merged[*member.inventory] != nil:
			merged = append(merged, seat)
		case !member.download.isRunning():
			unmerged = append(unmerged, seat)
		}
	}
	callSeats(c.seat.Peer, c.seat.Cohort, silent, message.MigrationRequest{Cohort: c.seat.ID}, func(seat int, response *message.MigrationResponse) {
		if c.members[seat].inventory == nil {
			c.members[seat].inventory = response.Stored
		}
	})
	for _, seat := range unmerged[:min(len(unmerged), downloadsPerPoll)] {
		member := &c.members[seat]
		member.download = &download{peer: c.seat.Peer, cohort: c.seat.Cohort, seat: seat, inventory: *member.inventory, known: c.union, handleResult: c.mergeLog}
		member.download.requestPage()
	}
	if len(merged) >= c.seat.Cohort.Keys.QuorumSize() {
		c.requestVotes(merged)
	}
}

func (c *coordinator) mergeLog(records *recordSet) {
	c.merged[records.image.Digest()] = records
	c.union = c.union.add(records.entries)
}

func (c *coordinator) requestVotes(seats []int) {
	peer, cohort := c.seat.Peer, c.seat.Cohort
	if c.ballot == nil || c.ballot.records.image.Digest() != c.union.image.Digest() {
		digest := c.union.computeVoteDigest()
		c.ballot = &ballot{records: c.union, collector: certificate.NewCollector(cohort.Keys, digest[:]), voters: certificate.NewBitmap(len(c.members))}
	}
	b := c.ballot
	if peer.Now < b.retryAt {
		return
	}
	b.retryAt = peer.Now + callTimeout
	for _, seat := range slices.DeleteFunc(seats, b.voters.Contains) {
		proposal := &message.MigrationProposal{
			Coordinator: c.seat.SeatIndex, Inventory: c.union.image.Digest(), Additions: c.union.listAdditions(c.merged[*c.members[seat].inventory]),
		}
		digest := proposal.ComputeDigest(peer.Network, c.seat.ID)
		proposal.Signature = ed25519.Sign(peer.IdentityKey, digest[:])
		callSeats(peer, cohort, []int{seat}, message.MigrationRequest{Cohort: c.seat.ID, Proposal: proposal}, func(seat int, response *message.MigrationResponse) {
			c.addVote(b, seat, response.Vote)
		})
	}
}

// addVote announces the seal to the first quorum of voters, and to each later voter.
func (c *coordinator) addVote(b *ballot, seat int, vote *certificate.Signature) {
	if vote == nil || b.voters.Contains(seat) {
		return
	}
	quorumSize := c.seat.Cohort.Keys.QuorumSize()
	recipients := []int{seat}
	if b.collector.Count() < quorumSize {
		recipients = local.ListOtherSeats(c.seat.Cohort, nil)
	}
	b.voters.Add(seat)
	b.collector.Add(seat, *vote)
	if aggregate, _ := b.collector.Aggregate(); b.collector.Count() >= quorumSize {
		seal := &snapshot.Certificate{Checkpoint: b.records.buildSeal(), Incomplete: &aggregate}
		callSeats(c.seat.Peer, c.seat.Cohort, recipients, message.MigrationRequest{Cohort: c.seat.ID, Seal: seal}, func(int, *message.MigrationResponse) {})
	}
}
