package snapshot

import (
	"bytes"
	"fmt"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
)

// registrationOverhead is the length of the CBOR framing of a Registration.
const registrationOverhead = 7

// CompressedEntries is the form in which a coordinator proposes entries to members that hold a known state.
type CompressedEntries struct {
	_             struct{} `cbor:",toarray"`
	Registrations []Registration
	Groups        []CompressedGroup
}

// CompressedGroup holds the entries of one topic that derive from an entry of the state.
type CompressedGroup struct {
	_     struct{} `cbor:",toarray"`
	Topic record.TopicID
	// Renewals and Withdrawals keep the grant of that entry.
	Renewals       []Renewal
	Withdrawals    []Renewal
	TicketRenewals []TicketRenewal
}

// TicketRenewal is a renewal that replaces the stored grant.
type TicketRenewal struct {
	_       struct{} `cbor:",toarray"`
	Renewal Renewal
	Ticket  []byte
}

// GetFullLength returns the bytes that e takes as a Registration.
func (e Entry) GetFullLength() int {
	return len(e.Record.Bytes()) + len(e.Ticket) + registrationOverhead
}

// MeasureEntry returns the bytes that Compress spends on entry, without its topic.
func (s State) MeasureEntry(layout *epoch.Layout, entry Entry) int {
	if renewal, isCompressible := s.compressEntry(layout, entry); isCompressible {
		return renewal.getLength()
	}
	if renewal, isCompressible := s.compressWithTicket(layout, entry); isCompressible {
		return renewal.Renewal.getLength() + len(entry.Ticket) + registrationOverhead
	}
	return entry.GetFullLength()
}

// Compress encodes entries, which must have tickets, for a recipient that holds s.
func (s State) Compress(layout *epoch.Layout, entries []Entry) (compressed CompressedEntries) {
	groupIndexes := map[record.TopicID]int{}
	openGroup := func(topic record.TopicID) *CompressedGroup {
		if _, found := groupIndexes[topic]; !found {
			groupIndexes[topic] = len(compressed.Groups)
			compressed.Groups = append(compressed.Groups, CompressedGroup{Topic: topic})
		}
		return &compressed.Groups[groupIndexes[topic]]
	}
	for _, entry := range entries {
		if renewal, isCompressible := s.compressEntry(layout, entry); isCompressible {
			openGroup(entry.Record.Topic()).addRenewal(renewal, entry.Record.IsWithdrawal())
		} else if renewal, isCompressible := s.compressWithTicket(layout, entry); isCompressible {
			group := openGroup(entry.Record.Topic())
			group.TicketRenewals = append(group.TicketRenewals, renewal)
		} else {
			compressed.Registrations = append(compressed.Registrations, entry.Registration())
		}
	}
	return compressed
}

func (g *CompressedGroup) addRenewal(renewal Renewal, isWithdrawal bool) {
	if isWithdrawal {
		g.Withdrawals = append(g.Withdrawals, renewal)
	} else {
		g.Renewals = append(g.Renewals, renewal)
	}
}

func (s State) compressWithTicket(layout *epoch.Layout, entry Entry) (TicketRenewal, bool) {
	renewal := s.buildRenewal(layout, entry)
	expanded, ok := s.renewEntry(layout, entry.Record.Topic(), renewal, false)
	return TicketRenewal{Renewal: renewal, Ticket: entry.Ticket}, ok && bytes.Equal(expanded.Record.Bytes(), entry.Record.Bytes())
}

func (s State) buildRenewal(layout *epoch.Layout, entry Entry) Renewal {
	r, position := entry.Record, entry.ComputePosition()
	return newRenewal(s.GetShard(layout.FindShard(r.Topic(), position)).findPositionPrefix(position), r)
}

func (s State) renewEntry(layout *epoch.Layout, topic record.TopicID, renewal Renewal, isWithdrawal bool) (Entry, bool) {
	return s.GetShard(layout.FindShard(topic, renewal.getPosition())).expandRenewal(renewal, isWithdrawal)
}

func (s State) compressEntry(layout *epoch.Layout, entry Entry) (Renewal, bool) {
	r, renewal := entry.Record, s.buildRenewal(layout, entry)
	expanded, ok := s.expandEntry(layout, r.Topic(), renewal, r.IsWithdrawal())
	return renewal, ok && expanded.Grant == entry.Grant && bytes.Equal(expanded.Record.Bytes(), r.Bytes())
}

// Expand returns the unverified entries that compressed stands for in s. Those that keep a grant of s
// have no ticket.
func (s State) Expand(layout *epoch.Layout, compressed *CompressedEntries) ([]Entry, error) {
	entries, err := ParseRegistrations(compressed.Registrations)
	if err != nil {
		return nil, err
	}
	for _, group := range compressed.Groups {
		for _, renewal := range group.TicketRenewals {
			entry, ok := s.renewEntry(layout, group.Topic, renewal.Renewal, false)
			if !ok {
				return nil, fmt.Errorf("%w: state has no lease at positionPrefix=%x", ErrInvalid, renewal.Renewal.PositionPrefix)
			}
			entries = append(entries, Entry{Record: entry.Record, Ticket: renewal.Ticket, Grant: ReadGrant(renewal.Ticket)})
		}
		for listIndex, renewals := range [][]Renewal{group.Renewals, group.Withdrawals} {
			for _, renewal := range renewals {
				entry, ok := s.expandEntry(layout, group.Topic, renewal, listIndex == 1)
				if !ok {
					return nil, fmt.Errorf("%w: state admits no renewal at positionPrefix=%x", ErrInvalid, renewal.PositionPrefix)
				}
				entries = append(entries, entry)
			}
		}
	}
	return entries, nil
}

func (s State) expandEntry(layout *epoch.Layout, topic record.TopicID, renewal Renewal, isWithdrawal bool) (Entry, bool) {
	entry, ok := s.renewEntry(layout, topic, renewal, isWithdrawal)
	return entry, ok && entry.Grant.Admits(entry.Record)
}
