package checker

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/cohortnet/internal/testing/history"
)

const (
	modelTopic      = "transcode-av1"
	modelShardCount = 16
	modelSampleSize = 50
	modelLease      = 120 // seconds
	modelDuration   = 200 // seconds
)

// getModelTime converts seconds of the run to a timestamp.
func getModelTime(seconds float64) history.Time {
	const runStart history.Time = 1_800_000_000_000_000
	return runStart.Add(time.Duration(seconds * float64(time.Second)))
}

// modelRecord is a signed record with its times in seconds of the run.
type modelRecord struct {
	history.Record
	provider           *modelProvider
	savedAt, expiresAt float64
}

type modelProvider struct {
	key     ed25519.PrivateKey
	faulty  bool
	shard   int
	records []*modelRecord
}

// model is a reference implementation of the network that writes a history.
type model struct {
	testing.TB
	random    *rand.Rand
	writer    *history.Writer
	providers []*modelProvider
}

func newModel(tb testing.TB, seed uint64) *model {
	tb.Helper()
	m := &model{TB: tb, random: rand.New(rand.NewPCG(seed, 0))}
	m.startFile()
	return m
}

// startFile directs further events to a new file, as another process would write them.
func (m *model) startFile() {
	writer, err := history.Create(m.TempDir(), "model")
	if err != nil {
		m.Fatal(err)
	}
	m.Cleanup(func() {
		if err := writer.Close(); err != nil {
			m.Error(err)
		}
	})
	m.writer = writer
	writer.Write(history.Event{Run: &history.Run{
		JoinStart: getModelTime(-10), Hosts: []string{"alpha", "beta", "gamma"},
		Scenario: "model", NetworkID: make([]byte, 32), PeerCount: 10, Start: getModelTime(0), End: getModelTime(modelDuration),
	}})
}

func (m *model) addProvider(faulty bool) *modelProvider {
	seed := sha256.Sum256(binary.BigEndian.AppendUint64(nil, m.random.Uint64()))
	key, topic := ed25519.NewKeyFromSeed(seed[:]), sha256.Sum256([]byte(modelTopic))
	provider := &modelProvider{key: key, faulty: faulty, shard: int(sha256.Sum256(slices.Concat(topic[:], key[32:]))[0] / 16)}
	m.providers = append(m.providers, provider)
	return provider
}

// signRecord signs a record, or a withdrawal if lease is zero, after applying edits to its bytes.
func (p *modelProvider) signRecord(issuedAt, lease float64, edits ...func([]byte)) *modelRecord {
	topic := sha256.Sum256([]byte(modelTopic))
	content := slices.Concat([]byte("cohortnet/r1"), make([]byte, 32), topic[:], p.key[32:])
	content = binary.BigEndian.AppendUint64(content, uint64(getModelTime(issuedAt)/1000))
	content = binary.BigEndian.AppendUint64(content, uint64(getModelTime(issuedAt+lease)/1000))
	for _, edit := range edits {
		edit(content)
	}
	return &modelRecord{
		Record:   history.Record{PublicKey: p.key[32:], SignedBytes: content, Signature: ed25519.Sign(p.key, content)},
		provider: p, savedAt: issuedAt + 2, expiresAt: issuedAt + lease,
	}
}

// saveRecord issues a record and saves it 2 s later, after applying edits to its receipt.
func (m *model) saveRecord(provider *modelProvider, issuedAt, lease float64, edits ...func(*history.Saved)) *modelRecord {
	record := provider.signRecord(issuedAt, lease)
	provider.records = append(provider.records, record)
	receipt := &history.Saved{Time: getModelTime(record.savedAt), Record: record.Fingerprint(), AckCount: 107, CohortSize: 160, Generation: 1}
	for _, edit := range edits {
		edit(receipt)
	}
	m.writer.Write(history.Event{Issued: &history.Issued{Time: getModelTime(issuedAt), Topic: modelTopic, Record: record.Record, Faulty: provider.faulty}})
	m.writer.Write(history.Event{Saved: receipt})
	return record
}

// addChurningProviders adds 20% attackers that stay. Of the others, a quarter
// each join late, leave silently and withdraw.
func (m *model) addChurningProviders(count int) {
	for index := range count {
		provider := m.addProvider(index%5 == 0)
		joinAt, leaveAt := -20-m.random.Float64()*modelLease/2, float64(modelDuration)
		switch index % 5 {
		case 1:
			joinAt = m.random.Float64() * modelDuration
		case 2, 3:
			leaveAt = m.random.Float64() * modelDuration
		}
		for issuedAt := joinAt; issuedAt < leaveAt; issuedAt += modelLease / 2 {
			m.saveRecord(provider, issuedAt, modelLease)
		}
		if index%5 == 3 {
			m.saveRecord(provider, leaveAt, 0)
		}
	}
}

// modelSnapshot holds the live records of each shard.
type modelSnapshot [modelShardCount][]*modelRecord

func (m *model) takeSnapshot(at float64) (snapshot modelSnapshot) {
	for _, provider := range m.providers {
		var latest *modelRecord
		for _, record := range provider.records {
			if record.savedAt <= at {
				latest = record
			}
		}
		if latest != nil && latest.expiresAt > at {
			snapshot[provider.shard] = append(snapshot[provider.shard], latest)
		}
	}
	return snapshot
}

// drawSample divides the sample among shards by systematic rounding, and
// replaces the records that accept rejects by uniform draws.
func (s *modelSnapshot) drawSample(random *rand.Rand, accept func(*modelRecord) bool) (sample []*modelRecord) {
	var remaining []*modelRecord
	populationCount, cumulativeShare := len(slices.Concat(s[:]...)), random.Float64()
	for _, shard := range s {
		previous, candidates := int(cumulativeShare), slices.Clone(shard)
		cumulativeShare += divide(modelSampleSize*len(shard), populationCount)
		for range int(cumulativeShare) - previous {
			if record := removeRandom(random, &candidates); accept(record) {
				sample = append(sample, record)
			}
		}
		remaining = append(remaining, candidates...)
	}
	for len(sample) < modelSampleSize {
		if record := removeRandom(random, &remaining); accept(record) {
			sample = append(sample, record)
		}
	}
	return sample
}

func removeRandom(random *rand.Rand, records *[]*modelRecord) *modelRecord {
	index := random.IntN(len(*records))
	record := (*records)[index]
	(*records)[index] = (*records)[0]
	*records = (*records)[1:]
	return record
}

// newLookup returns a complete 50-sample without records, on a snapshot that is 3 s old.
func (s *modelSnapshot) newLookup(at float64) *history.Lookup {
	lookup := &history.Lookup{
		Topic: modelTopic, Count: modelSampleSize, Status: history.StatusComplete, Shards: map[string]int{},
		Scheduled: getModelTime(at), Start: getModelTime(at), End: getModelTime(at + 0.1), SnapshotTime: getModelTime(at - 3),
	}
	for shard, records := range s {
		lookup.Shards[fmt.Sprintf("%d%d", shard/4, shard%4)] = len(records)
	}
	return lookup
}

func (m *model) writeLookup(lookup *history.Lookup, sample ...*modelRecord) {
	records := make([]history.Record, len(sample))
	for index, record := range sample {
		records[index] = record.Record
	}
	m.writer.WriteLookup(lookup, records)
}

// modelSampler draws one sample. isLive reports whether a lease lasts until the lookup returns.
type modelSampler func(m *model, snapshot *modelSnapshot, seeker int, isLive func(*modelRecord) bool) []*modelRecord

func sampleFairly(m *model, snapshot *modelSnapshot, _ int, isLive func(*modelRecord) bool) []*modelRecord {
	return snapshot.drawSample(m.random, isLive)
}

func (m *model) writeSamples(count int, sampler modelSampler) {
	const seekerCount = 100
	for index := range count {
		at := divide(modelDuration*index, count)
		snapshot := m.takeSnapshot(at - 3)
		lookup := snapshot.newLookup(at)
		lookup.Seeker = index % seekerCount
		m.writeLookup(lookup, sampler(m, &snapshot, lookup.Seeker, func(record *modelRecord) bool { return record.expiresAt > at+1 })...)
	}
}

func (m *model) checkHistory(options Options) *Report {
	m.Helper()
	report, err := Check([]string{m.writer.Path()}, options)
	if err != nil {
		m.Fatal(err)
	}
	return report
}
