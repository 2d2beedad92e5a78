package migration

import (
	"errors"
	"testing"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/testing/fixture"
)

func TestSealAcceptsNoPostdatedRecord(t *testing.T) {
	const sealedAt, now, lease = 1_500_000, 1_530_000, 600_000
	directory := fixture.NewDirectory()
	header := directory.AddGeneration(0, 2*sealedAt, nil, fixture.NewPeers(1))
	empty := recordSet{scope: snapshot.Scope{Parameters: new(epoch.DefaultParameters()), Header: header}, timestamp: sealedAt}
	for issueLead, expected := range map[int64]error{snapshot.MaxIssueLead: nil, snapshot.MaxIssueLead + 1: snapshot.ErrInvalid} {
		registration := directory.NewEntry(0, record.TopicID{1}, now+issueLead, lease).Registration()
		if _, err := empty.addUnverified([]snapshot.Registration{registration}, empty.state, now); !errors.Is(err, expected) {
			t.Errorf("issueLead=%d: error=%v, expected %v", issueLead, err, expected)
		}
	}
}
