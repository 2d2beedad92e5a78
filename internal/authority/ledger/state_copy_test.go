package ledger

import (
	"bytes"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/epoch"
)

func TestStateCopyOutlastsLaterBlocks(t *testing.T) {
	t.Parallel()
	for _, version := range []int{epoch.Version3, epoch.Version4} {
		c := newChainOfVersion(t, version, testAuthorityCount, nil)
		copies := make(map[*StateCopy][]byte)
		c.executeBlock = func(blockTime int64, transactions [][]byte) {
			copies[c.CopyState()] = c.Encode()
			c.ExecuteBlock(blockTime, transactions)
		}
		c.addLocatedHosts(0, 10)
		c.commitUntilHeader()
		claim := newLongClaim(0, 1)
		for _, step := range []struct {
			unitCount   uint8
			withdrawnAt int64
		}{{1, 0}, {2, 0}, {0, 1}, {0, 2}} {
			claim.UnitCount, claim.WithdrawnAt = step.unitCount, step.withdrawnAt
			c.submitClaim(claim)
		}
		moved := newJoinBatch(0, 1).Presence[0]
		moved.RoundTrip = 200
		c.commitUnanimously(Batch{Presence: append(newDepartureBatch(1, 1).Presence, moved), Activity: []ActivityVote{{Key: claim.Key, IsInactive: true}}})
		c.advanceTime(c.Parameters().TicketLifetime)
		for copied, expected := range copies {
			if actual, err := copied.Encode(); err != nil || !bytes.Equal(actual, expected) {
				t.Fatalf("version=%d: a copy encodes to %d other bytes than the %d of its ledger; err=%v", version, len(actual), len(expected), err)
			}
		}
	}
}

// BenchmarkSnapshot compares the pause of a copy with that of encoding 983,040 members. Run it with -benchtime=1x.
func BenchmarkSnapshot(b *testing.B) {
	c := newChain(b, func(p *epoch.Parameters) { p.MinRosterSize = 1 << 20 })
	c.addLocatedHosts(0, MaxMemberCount-invitedReserve)
	for b.Loop() {
		startedAt := time.Now()
		copied := c.CopyState()
		copiedAt := time.Now()
		b.ReportMetric(float64(len(c.Encode()))/1e6, "snapshot-MB")
		encodedAt := time.Now()
		_, err := copied.Encode()
		requireSuccess(b, err)
		b.ReportMetric(copiedAt.Sub(startedAt).Seconds(), "copy-s")
		b.ReportMetric(encodedAt.Sub(copiedAt).Seconds(), "encode-s")
		b.ReportMetric(time.Since(encodedAt).Seconds(), "encode-copy-s")
	}
}
