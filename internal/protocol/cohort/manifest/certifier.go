// Package manifest certifies the manifests of split topics, so that a seeker checks one certificate
// however many cohorts hold the topic's shards.
//
// A Reporter sends each certified leaf shard to the coordinators of its topic's root cohort. In each
// slot one of them proposes a prefix-free set of those proofs. Every member verifies them, derives
// the manifests and signs. A vote creates no obligation and needs no disk: a manifest only repeats
// what the shards' cohorts certified, and seekers judge its age by the shards' timestamps.
//
// The types are state machines without I/O. Times are Unix milliseconds, and durations milliseconds.
package manifest

import (
	"fmt"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/cohort/local"
)

// A member handles the messages of a timestamp from maxLead before it until maxAge after it.
const (
	maxLead = 2 * epoch.ClockAllowance
	maxAge  = epoch.MaxSnapshotAge - maxLead
)

func listTopics(s local.Seat) []record.TopicID {
	return snapshot.Scope{Header: s.Header, Index: s.ID.Index}.ListManifestTopics()
}

func buildCheckpoint(s local.Seat, timestamp int64, index snapshot.State) snapshot.Checkpoint {
	checkpoint := snapshot.NewCheckpoint(s.Header, s.ID.Index, timestamp, index.Root())
	checkpoint.Kind = snapshot.KindManifest
	return checkpoint
}

// Certifier is one seat's part in certifying its cohort's manifests. It is not safe for concurrent use.
type Certifier struct {
	seat        local.Seat
	reports     *reportPool
	voter       *voter
	coordinator *coordinator // nil on other seats
}

// NewCertifier returns nil if seat's cohort is the root cohort of no split topic.
func NewCertifier(seat local.Seat) *Certifier {
	topics := listTopics(seat)
	if len(topics) == 0 {
		return nil
	}
	reports := newReportPool(seat)
	view := &View{topics: topics, defaultLease: seat.Parameters.DefaultLease}
	c := &Certifier{seat: seat, reports: reports, voter: &voter{seat: seat, verifyProposal: reports.verifyProposal, ballots: map[ballotKey]*ballot{}, view: view}}
	c.voter.allowance = newProposalAllowance(seat)
	if local.IsCoordinator(seat.Cohort, seat.SeatIndex) {
		c.coordinator = newCoordinator(seat, reports, c.voter)
	}
	c.PrefetchDescriptors()
	return c
}

// View returns the certified manifests. It returns a new pointer whenever they change.
func (c *Certifier) View() *View { return c.voter.view }

// PrefetchDescriptors requests the descriptors that the next reports need. Call it after each new header.
func (c *Certifier) PrefetchDescriptors() {
	for _, header := range c.seat.Peer.ListCurrentHeaders() {
		c.reports.prefetchDescriptors(header)
	}
}

// HandleReport processes HostRequest.Report. An error other than ErrUnverifiable proves it invalid.
func (c *Certifier) HandleReport(report *snapshot.IndexProof) error {
	if c.coordinator == nil {
		return nil
	}
	return c.reports.addReport(report)
}

// HandleMessage processes HostRequest.Manifest. An error means that m is malformed or forged.
func (c *Certifier) HandleMessage(m *message.ManifestMessage) error {
	if m.Sender < 0 || m.Sender >= len(c.seat.Cohort.Members) || m.Timestamp%c.seat.Parameters.RoundInterval != 0 {
		return fmt.Errorf("%w: manifest message has sender=%d, timestamp=%d", codec.ErrMalformed, m.Sender, m.Timestamp)
	}
	now, isFromCoordinator := c.seat.Peer.Now, local.IsCoordinator(c.seat.Cohort, m.Sender)
	switch {
	case m.Timestamp > now+maxLead || m.Timestamp < now-maxAge:
		return nil
	case m.Proposal != nil && m.Decision != nil: // Relays would forward a signer bitmap of any length.
	case m.Proposal != nil && isFromCoordinator:
		return c.voter.handleProposal(m)
	case m.Decision != nil && m.Proposer != nil && isFromCoordinator:
		return c.voter.handleForwardedDecision(m)
	case m.Decision != nil && isFromCoordinator:
		return c.voter.handleDecision(m)
	case m.Vote != nil && c.coordinator != nil:
		return c.coordinator.handleVote(m)
	case m.Vote == nil && isFromCoordinator:
		return c.voter.handleNotice(m)
	}
	return fmt.Errorf("%w: seat=%d takes no such manifest message from seat=%d", codec.ErrMalformed, c.seat.SeatIndex, m.Sender)
}

// Advance performs the work that is due. The caller runs it after every input and at deadline.
// sealsAt is the time from which the cohort starts no manifest, or local.NoDeadline.
func (c *Certifier) Advance(sealsAt int64) (deadline int64) {
	if c.coordinator == nil {
		return local.NoDeadline
	}
	return c.coordinator.advance(sealsAt)
}
