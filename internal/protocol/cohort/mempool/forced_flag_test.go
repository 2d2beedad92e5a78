package mempool

import (
	"fmt"
	"testing"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/testing/knownissue"
	"example.com/cohortnet/internal/testing/long"
)

// sendWithLapsedCopy leaves the members a timer for a renewal of the copy, but only a change with which to end it.
func sendWithLapsedCopy(m *cohortModel, now int64, keyIndex int, lease snapshot.Entry) {
	const leaseDuration, lapsedAge = 30_000, 20_000
	sendToAllMembers(m, now, keyIndex, lease)
	sendToAllMembers(m, now, keyIndex, newEntry(keyIndex, now+1, leaseDuration, 1))
	m.sendEntry(m.coordinators, now, newEntry(keyIndex, now-lapsedAge, leaseDuration, 0), Submitted)
}

func TestKnownIssueAdmittedKeysForceTheFlag(t *testing.T) {
	long.Require(t)
	for _, test := range []struct {
		flood
		send sendFunc
	}{
		{flood{"lapsed copies", 900, 0, 24_000, buildBursts(30_000, 24_000, false)}, sendWithLapsedCopy},
		{flood{"first records", 8_192, 0, 66_000, buildBursts(300_000, 66_000, false)}, sendToOneMember},
		{flood{"changes of short leases", 4_096, 60_000, 120_000, buildBursts(60_000, 15_000, true)}, sendToOneMember},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			var failure error
			if age := test.run(t, test.send); age > epoch.MaxSnapshotAge {
				failure = fmt.Errorf("maxCompleteAge=%d ms, limit is %d", age, epoch.MaxSnapshotAge)
			}
			knownissue.Report(t, "forced flag", failure)
		})
	}
}
