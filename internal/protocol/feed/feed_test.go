package feed_test

import (
	"maps"
	"math/rand/v2"
	"testing"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/protocol/feed"
	"example.com/cohortnet/internal/testing/fixture"
)

type view map[record.PublicKey]record.Record

// model is a source with random changes and outages, and the view of its receiver.
type model struct {
	t                *testing.T
	random           *rand.Rand
	feed             *feed.Feed[record.Record]
	source           feed.Source
	latest, received view
	state            feed.EventKind
	// equalUntil is the end of the freshness of the freshest snapshot that received has equaled.
	equalUntil int64
}

func (m *model) isLive(held record.Record) bool {
	return held.IsLive(m.source.Now + epoch.ClockAllowance)
}

func (m *model) isFresh() bool { return m.source.Now <= m.source.FreshUntil }

func (m *model) changeProvider() {
	key, listing := fixture.DeriveKey("provider", m.random.IntN(8)), feed.Listing[record.Record]{}
	delete(m.latest, record.GetPublicKey(key))
	if m.random.IntN(4) > 0 {
		signed, err := record.Sign(key, record.Content{IssuedAt: m.source.Now, ExpiresAt: m.source.Now + 30_000, Capacity: m.random.Uint64N(2)})
		if err != nil {
			m.t.Fatal(err)
		}
		m.latest[signed.Provider()], listing = signed, feed.Listing[record.Record]{Provider: signed, Record: signed, MatchesUntil: signed.ExpiresAt()}
	}
	m.feed.SetListing(record.GetPublicKey(key), listing)
}

func (m *model) hasEqualViews(isEqual func(a, b record.Record) bool) bool {
	live := maps.Clone(m.latest)
	maps.DeleteFunc(live, func(_ record.PublicKey, held record.Record) bool { return !m.isLive(held) })
	return m.isFresh() && maps.EqualFunc(live, m.received, isEqual)
}

func (m *model) recordEquality() {
	if m.hasEqualViews(record.Record.HasSameContent) {
		m.equalUntil = max(m.equalUntil, m.source.FreshUntil)
	}
}

// isAllowed applies event to m.received.
func (m *model) isAllowed(event feed.Event[record.Record]) bool {
	if event.Kind == feed.EventStale || event.Kind == feed.EventSynchronized {
		m.state = event.Kind
		return event.Kind == feed.EventStale || m.hasEqualViews(record.Record.HasSameContent)
	}
	if m.state == feed.EventSynchronized && m.source.Now > m.equalUntil {
		return false
	}
	key := event.Provider.Provider()
	previous, wasReceived := m.received[key]
	latest, isListed := m.latest[key]
	if event.Kind == feed.EventRemoved {
		delete(m.received, key)
		if !isListed || !m.isLive(latest) {
			return wasReceived && (m.isFresh() || m.state == feed.EventStale)
		}
		return wasReceived && !m.isFresh() && m.state == feed.EventStale && !m.isLive(previous)
	}
	m.received[key] = event.Provider
	return m.isFresh() && isListed && m.isLive(latest) && !latest.Supersedes(event.Provider) &&
		wasReceived == (event.Kind == feed.EventUpdated) && (!wasReceived || latest.Supersedes(previous))
}

func (m *model) receiveEvent() bool {
	m.recordEquality()
	event, found := m.feed.Peek(m.source)
	if !found {
		return false
	}
	if m.feed.Commit(event); !m.isAllowed(event) || event.Population != len(m.received) {
		m.t.Fatalf("kind=%s with population=%d is wrong in state=%s with source=%+v", event.Kind, event.Population, m.state, m.source)
	}
	m.recordEquality()
	return true
}

func (m *model) receiveAllEvents() {
	for isReceived := true; isReceived; {
		isReceived = m.receiveEvent()
	}
	isIdentical := func(a, b record.Record) bool { return a.ComputeDigest() == b.ComputeDigest() }
	if m.isFresh() != (m.state == feed.EventSynchronized) || m.isFresh() && !m.hasEqualViews(isIdentical) {
		m.t.Fatalf("state=%s with population=%d has no further event for source=%+v", m.state, len(m.received), m.source)
	}
	for _, held := range m.received {
		if _, isListed := m.latest[held.Provider()]; !isListed || !m.isLive(held) {
			m.t.Fatalf("expiresAt=%d was not removed at now=%d", held.ExpiresAt(), m.source.Now)
		}
	}
}

func TestEventsAgreeWithAModelOfBothViews(t *testing.T) {
	for seed := range uint64(40) {
		m := &model{t: t, random: rand.New(rand.NewPCG(seed, 0)), latest: view{}, received: view{}}
		m.feed, m.source = feed.New[record.Record](seed%2 == 0), feed.Source{Now: 1, StaleReason: "outage"}
		for range 500 {
			m.source.Now += feed.ScanInterval << m.random.IntN(6)
			if m.random.IntN(3) > 0 {
				m.source.FreshUntil = m.source.Now + m.random.Int64N(epoch.MaxSnapshotAge)
				m.changeProvider()
			}
			switch m.random.IntN(8) {
			case 0:
				m.receiveAllEvents()
			case 1, 2, 3, 4:
				m.receiveEvent()
			}
		}
	}
}
