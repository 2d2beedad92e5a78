package checker

import (
	"fmt"
	"sync"

	"example.com/cohortnet/internal/testing/history"
)

// returnedRecord is the verdict on one distinct record that a lookup returned.
type returnedRecord struct {
	recordHeader
	err          error     // why the record is invalid in every lookup
	provider     *provider // nil if the truth does not know the key on this topic
	issued       bool      // the truth holds this exact record
	position     int
	supersededAt history.Time
}

// recordTable holds the distinct records of the files being checked.
type recordTable map[history.Fingerprint]*returnedRecord

// usageSamples holds the resource and machine events of the files being checked.
type usageSamples struct {
	byProcess map[string][]*history.Resource
	machines  []*history.Machine
}

// CheckLookups checks the lookups in paths and tallies them with the resource
// samples. It reads the files twice; its memory grows with the number of
// distinct records, not with the number of lookups.
func (t *Truth) CheckLookups(paths []string) (*Tally, error) {
	records, samples, err := t.loadRecordsAndSamples(paths)
	if err != nil {
		return nil, fmt.Errorf("check records: %w", err)
	}
	total := newTally()
	total.TruthDigest = t.computeDigest()
	for _, timeRange := range t.timeRanges {
		total.getTiming(timeRange)
	}
	t.tallyResources(total, samples.byProcess)
	t.tallyMachines(total, samples.machines)

	var mutex sync.Mutex
	isLookup := func(kind history.Kind) bool { return kind == history.KindLookup }
	err = scanBatches(paths, isLookup, func(events []history.Event) error {
		tally, err := t.checkBatch(events, records)
		if err != nil {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		total.merge(tally)
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("check lookups: %w", err)
	}
	return total, nil
}

// loadRecordsAndSamples verifies each distinct record once, and groups the resource samples by process.
func (t *Truth) loadRecordsAndSamples(paths []string) (recordTable, usageSamples, error) {
	var mutex sync.Mutex
	records, samples := recordTable{}, usageSamples{byProcess: map[string][]*history.Resource{}}
	include := func(kind history.Kind) bool {
		return kind == history.KindRecord || kind == history.KindResource || kind == history.KindMachine
	}
	err := scanBatches(paths, include, func(events []history.Event) error {
		unverified := map[*returnedRecord]*history.Record{}
		mutex.Lock()
		for _, event := range events {
			if sample := event.Resource; sample != nil {
				samples.byProcess[sample.Process] = append(samples.byProcess[sample.Process], sample)
			}
			if event.Machine != nil {
				samples.machines = append(samples.machines, event.Machine)
			}
			if record := event.Record; record != nil && records[record.Fingerprint()] == nil {
				unverified[getOrCreate(records, record.Fingerprint())] = record
			}
		}
		mutex.Unlock()
		for verdict, record := range unverified {
			*verdict = t.inspectRecord(record)
		}
		return nil
	})
	return records, samples, err
}

func (t *Truth) inspectRecord(record *history.Record) returnedRecord {
	write := t.writes[record.Fingerprint()]
	header, err := verifyRecord(record, t.run.NetworkID, write != nil && write.isVerified)
	result := returnedRecord{recordHeader: header, err: err, position: header.computePosition(), supersededAt: infiniteTime}
	if write != nil {
		result.provider, result.issued = write.provider, true
	} else {
		result.provider = t.findProvider(&header)
	}
	if result.provider != nil {
		result.supersededAt = result.provider.findSupersedingTime(header.Sequence)
	}
	return result
}

func (t *Truth) findProvider(header *recordHeader) *provider {
	for _, topic := range t.topics {
		if topic.id == header.Topic {
			return topic.providersByKey[header.Provider]
		}
	}
	return nil
}

func (t *Truth) checkBatch(events []history.Event, records recordTable) (*Tally, error) {
	tally, previous := newTally(), previousSamples{}
	for _, event := range events {
		if event.Lookup == nil {
			continue
		}
		check := lookupCheck{Lookup: event.Lookup, truth: t, topic: t.getTopic(event.Lookup.Topic), tally: tally}
		check.records = make([]*returnedRecord, len(check.Records))
		for index, fingerprint := range check.Records {
			if check.records[index] = records[fingerprint]; check.records[index] == nil {
				return nil, fmt.Errorf("lookup event: topic=%q: record=%d has no record event", check.Topic, fingerprint)
			}
		}
		check.run(previous)
	}
	return tally, nil
}
