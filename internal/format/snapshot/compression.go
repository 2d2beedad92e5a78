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

// CompressedGroup holds the entries of one topic that derive from, and keep the grant of, an entry of the state.
type CompressedGroup struct {
	_           struct{} `cbor:",toarray"`
	Topic       record.TopicID
	Renewals    []Renewal
	Withdrawals []Renewal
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
	return entry.GetFullLength()
}

// Compress encodes entries, which must have tickets, for a recipient that holds s.
func (s State) Compress(layout *epoch.Layout, entries []Entry) (compressed CompressedEntries) {
	groupIndexes := map[record.TopicID]int{}
	for _, entry := range entries {
		renewal, isCompressible := s.compressEntry(layout, entry)
		if !isCompressible {
			compressed.Registrations = append(compressed.Registrations, entry.Registration())
			continue
		}
		topic := entry.Record.Topic()
		if _, found := groupIndexes[topic]; !found {
			groupIndexes[topic] = len(compressed.Groups)
			compressed.Groups = append(compressed.Groups, CompressedGroup{Topic: topic})
		}
		if group := &compressed.Groups[groupIndexes[topic]]; entry.Record.IsWithdrawal() {
			group.Withdrawals = append(group.Withdrawals, renewal)
		} else {
			group.Renewals = append(group.Renewals, renewal)
		}
	}
	return compressed
}

func (s State) compressEntry(layout *epoch.Layout, entry Entry) (Renewal, bool) {
	r, position := entry.Record, entry.ComputePosition()
	renewal := newRenewal(s.GetShard(layout.FindShard(r.Topic(), position)).findPositionPrefix(position), r)
	expanded, ok := s.expandEntry(layout, r.Topic(), renewal, r.IsWithdrawal())
	return renewal, ok && expanded.Grant == entry.Grant && bytes.Equal(expanded.Record.Bytes(), r.Bytes())
}

// Expand returns the unverified entries that compressed stands for in s. Those that derive from s have
// its grant and no ticket. All others have a ticket.
func (s State) Expand(layout *epoch.Layout, compressed *CompressedEntries) ([]Entry, error) {
	entries, err := ParseRegistrations(compressed.Registrations)
	if err != nil {
		return nil, err
	}
	for _, group := range compressed.Groups {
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
	entry, ok := s.GetShard(layout.FindShard(topic, renewal.getPosition())).expandRenewal(renewal)
	if ok && isWithdrawal {
		entry.Record = entry.Record.ConvertToWithdrawal()
	}
	return entry, ok && entry.Grant.Admits(entry.Record)
}
