package transfer_test

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/cohort/transfer"
	"example.com/cohortnet/internal/testing/fixture"
)

const lease = 300_000

func newScope(layout epoch.Layout) snapshot.Scope {
	return snapshot.Scope{Parameters: new(epoch.DefaultParameters()), Header: &epoch.Header{Layout: layout}}
}

// newEntries returns one entry per provider and topic. Their signatures are invalid, which a transfer does not check.
func newEntries(t *testing.T, providerCount, topicCount int, content record.Content) (entries []snapshot.Entry) {
	const topicOffset, providerOffset = 44, 76
	content.ExpiresAt = content.IssuedAt + lease
	template, err := record.Sign(fixture.DeriveKey("provider", 0), content)
	for index := 0; index < providerCount*topicCount && err == nil; index++ {
		data := bytes.Clone(template.Bytes())
		data[topicOffset] = byte(index % topicCount)
		binary.BigEndian.PutUint32(data[providerOffset:], uint32(index/topicCount))
		entry := snapshot.Entry{Grant: snapshot.Grant{ExpiresAt: lease}}
		entry.Record, err = record.Parse(data)
		entries = append(entries, entry)
	}
	if err != nil {
		t.Fatal(err)
	}
	return entries
}

// downloadState transfers the part of state that scope owns. tamper can change each response but the
// last server's. It returns the bytes of all responses.
func downloadState(t *testing.T, state snapshot.State, scope snapshot.Scope, cache *transfer.Cache, tamper func(*message.FetchResponse)) (received snapshot.State, length int) {
	t.Helper()
	const serverCount = 5
	source := transfer.NewImage(state, transfer.Metadata{})
	config := transfer.Config{Inventory: source.Digest(), Scope: scope, Cache: cache, Concurrency: 4, Random: rand.New(rand.NewPCG(1, 1))}
	for port := range uint16(serverCount) {
		config.Servers = append(config.Servers, netip.AddrPortFrom(netip.IPv6Loopback(), port+1))
	}
	download := transfer.NewDownload(1, config)
	for now := int64(1); download.Image() == nil; now += 100 {
		if now > 60_000 {
			t.Fatal("download did not finish in 60 s")
		}
		queries, _ := download.StartQueries(now)
		for _, query := range queries {
			var response message.FetchResponse
			encoded := codec.Encode(source.Serve(query.Request))
			if err := codec.Decode(encoded, &response); err != nil || len(response.Pages) > 0 && len(encoded) > 60_000 || len(encoded) > 1<<20 {
				t.Fatalf("response has %d bytes, err=%v", len(encoded), err)
			}
			if tamper != nil && query.Server.Port() != serverCount {
				tamper(&response)
			}
			length += len(encoded)
			download.FinishQuery(now+80, query, &response)
		}
	}
	return snapshot.State{}.Merge(scope, download.Image().ListEntries(), 0), length
}

func TestStateAboveLargestMessageIsTransferred(t *testing.T) {
	scope := newScope(epoch.Layout{CohortCount: 1})
	content := record.Content{Payload: make([]byte, record.MaxPayloadLength), Tags: slices.Repeat([]string{strings.Repeat("t", record.MaxTagLength)}, record.MaxTagCount)}
	state := snapshot.State{}.Merge(scope, newEntries(t, 360, 64, content), 0)
	if received, length := downloadState(t, state, scope, &transfer.Cache{}, nil); received.Root() != state.Root() || length < 32<<20 {
		t.Errorf("received %d of %d records in %d bytes", received.RecordCount(), state.RecordCount(), length)
	}
}

func TestSecondDownloadTransfersOnlyChanges(t *testing.T) {
	scope, cache := newScope(epoch.Layout{CohortCount: 1}), &transfer.Cache{}
	entries := newEntries(t, 1_000, 3, record.Content{})
	_, fullLength := downloadState(t, snapshot.State{}.Merge(scope, entries[:2_990], 0), scope, cache, nil)
	changed := snapshot.State{}.Merge(scope, append(entries[60:], newEntries(t, 10, 3, record.Content{IssuedAt: 1})...), 0)
	if received, length := downloadState(t, changed, scope, cache, nil); received.Root() != changed.Root() || length > fullLength/40 {
		t.Errorf("received %d of %d records in %d bytes, after %d", received.RecordCount(), changed.RecordCount(), length, fullLength)
	}
}

func TestSuccessorOfSplitSkipsForeignPages(t *testing.T) {
	entries := newEntries(t, 8_000, 1, record.Content{})
	state := snapshot.State{}.Merge(newScope(epoch.Layout{CohortCount: 1}), entries, 0)
	scope := newScope(epoch.Layout{CohortCount: 4, Splits: []epoch.ShardID{epoch.GetRootShard(record.TopicID{})}})
	for scope.Index = range 4 {
		received, length := downloadState(t, state, scope, &transfer.Cache{}, nil)
		if expected := (snapshot.State{}).Merge(scope, entries, 0); received.Root() != expected.Root() || length > snapshot.EntryList(entries).GetStoredLength()/3 {
			t.Errorf("index=%d: received %d of %d records in %d bytes", scope.Index, received.RecordCount(), expected.RecordCount(), length)
		}
	}
}

func TestLyingServersCannotAlterState(t *testing.T) {
	scope := newScope(epoch.Layout{CohortCount: 1})
	state := snapshot.State{}.Merge(scope, newEntries(t, 1_000, 2, record.Content{}), 0)
	editPage := func(edit func(*message.PageDelta)) func(*message.FetchResponse) {
		return func(response *message.FetchResponse) {
			if len(response.Pages) > 0 {
				edit(&response.Pages[0])
			}
		}
	}
	for name, tamper := range map[string]func(*message.FetchResponse){
		"empty response": func(response *message.FetchResponse) { *response = message.FetchResponse{} },
		"other inventory": func(response *message.FetchResponse) {
			response.Inventory = transfer.NewImage(snapshot.State{}, transfer.Metadata{}).Inventory()
		},
		"omitted entry":  editPage(func(page *message.PageDelta) { page.Entries = page.Entries[1:] }),
		"altered record": editPage(func(page *message.PageDelta) { page.Entries[0].Record.Signature()[0]++ }),
		"extended grant": editPage(func(page *message.PageDelta) { page.Entries[0].Grant.ExpiresAt++ }),
		"wrong index":    editPage(func(page *message.PageDelta) { page.Index-- }),
	} {
		received, _ := downloadState(t, state, scope, &transfer.Cache{}, tamper)
		if transfer.NewImage(received, transfer.Metadata{}).Digest() != transfer.NewImage(state, transfer.Metadata{}).Digest() {
			t.Errorf("%s: received another state", name)
		}
	}
}

func TestConcurrencyFollowsTheResponseTimeAndTheTargetTime(t *testing.T) {
	scope := newScope(epoch.Layout{CohortCount: 1})
	source := transfer.NewImage(snapshot.State{}.Merge(scope, newEntries(t, 12_000, 1, record.Content{}), 0), transfer.Metadata{})
	for targetTime, expected := range map[int64][]int{0: {1, 2, 4, 8, 8, 2, 2, 4}, 60_000: {1, 2, 2, 2, 2, 2, 2, 2}} {
		download := transfer.NewDownload(1, transfer.Config{
			Inventory: source.Digest(), Scope: scope, Cache: &transfer.Cache{}, Servers: []netip.AddrPort{netip.AddrPortFrom(netip.IPv6Loopback(), 1)},
			Concurrency: 2, MaxConcurrency: 8, TargetTime: targetTime, Random: rand.New(rand.NewPCG(1, 1)),
		})
		now, queryCounts := int64(1), []int(nil)
		for _, responseTime := range []int64{300, 300, 300, 300, 1_200, 1_200, 300, 300} {
			queries, _ := download.StartQueries(now)
			now += responseTime
			for _, query := range queries {
				download.FinishQuery(now, query, source.Serve(query.Request))
			}
			queryCounts = append(queryCounts, len(queries))
		}
		if !slices.Equal(queryCounts, expected) {
			t.Errorf("targetTime=%d: queryCounts=%d, expected %d", targetTime, queryCounts, expected)
		}
	}
}

func TestImageOfAMovedListingEqualsANewOne(t *testing.T) {
	scope, entries := newScope(epoch.Layout{CohortCount: 1}), newEntries(t, 500, 3, record.Content{})
	earlier := snapshot.State{}.Merge(scope, entries[:1_400], 0)
	later := earlier.Merge(scope, append(entries[1_400:], newEntries(t, 10, 3, record.Content{IssuedAt: 1})...), 0)
	var listing transfer.Listing
	states, images := []snapshot.State{later, earlier, later}, []*transfer.Image(nil)
	for _, state := range states {
		images = append(images, listing.BuildImage(state, transfer.Metadata{}))
	}
	for index, image := range images {
		expected := transfer.NewImage(states[index], transfer.Metadata{})
		if image.Digest() != expected.Digest() || !slices.EqualFunc(image.ListEntries(), expected.ListEntries(), snapshot.Entry.Equals) {
			t.Errorf("image at index=%d differs from NewImage", index)
		}
	}
}
