package member

import (
	"reflect"
	"testing"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/cohort"
	"example.com/cohortnet/internal/storage"
	"example.com/cohortnet/internal/testing/faultfs"
	"example.com/cohortnet/internal/testing/fixture"
)

func TestLogRestoresSavedStateAcrossCompactionAndFullDisk(t *testing.T) {
	parameters, directory, path := epoch.DefaultParameters(), fixture.NewDirectory(), t.TempDir()
	scope := snapshot.Scope{Parameters: &parameters, Header: directory.AddGeneration(0, 1, nil, fixture.NewPeers(1))}
	id, fileSystem := epoch.CohortID{Generation: 1}, faultfs.New()
	log := newSeatLog(fileSystem, path, id, &parameters)
	if err := log.open(); err != nil {
		t.Fatal(err)
	}
	defer log.close()

	state := cohort.DurableState{Gaps: []snapshot.Gap{{FencedAt: 5}}}
	for round := range int64(60) {
		var entries []snapshot.Entry
		for provider := range 50 {
			entries = append(entries, directory.NewEntry(provider, record.TopicID{byte(provider % 3)}, round, parameters.MinLease))
		}
		state.Records, state.CertifiedAt, state.Sealed = state.Records.Merge(scope, entries, round), round, round > 50
		if round%25 == 0 {
			fileSystem.SetFull(true)
			if err := log.save(state); err == nil {
				t.Fatal("save succeeded on a full disk")
			}
			fileSystem.SetFull(false)
		}
		if err := log.save(state); err != nil {
			t.Fatal(err)
		}

		// faultfs writes only synced data to the real file.
		reopened := newSeatLog(storage.OS{}, path, id, &parameters)
		if err := reopened.open(); err != nil {
			t.Fatal(err)
		}
		reopened.close()
		if !reflect.DeepEqual(*reopened.stored, state) {
			t.Fatalf("round=%d: replayed state differs from the saved one", round)
		}
		if size := log.file.Size(); size > compactionSlack*5/4 {
			t.Fatalf("round=%d: log has %d bytes and was not compacted", round, size)
		}
	}
	if ids, err := listLogs(fileSystem, path); err != nil || !reflect.DeepEqual(ids, []epoch.CohortID{id}) {
		t.Fatalf("listLogs: ids=%v, error=%v", ids, err)
	}
}
