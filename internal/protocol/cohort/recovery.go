package cohort

import (
	"slices"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/snapshot"
)

// renewalGracePeriod is how long after an outage the lapsed providers get to renew.
const renewalGracePeriod = 10_000

// recovery tracks leases that lapsed because the cohort issued no certificates. A sample taken
// before their providers renew would favour whoever renews first, so checkpoints stay incomplete.
type recovery struct {
	// isPending is set from the first such lapse until certificates resume.
	isPending bool
	endsAt    int64
}

// isRecovering reports whether a checkpoint with timestamp must be marked Recovering.
func (s *Seat) isRecovering(timestamp int64) bool {
	if timestamp-s.durable.CertifiedAt > epoch.MaxSnapshotAge {
		if latest := s.view.getLatest(); latest != nil {
			s.observeCertifiedCheckpoint(&latest.certificate.Checkpoint) // its verification was deferred
		}
	}
	s.recovery.isPending = s.recovery.isPending || s.hasOutageLapse(timestamp)
	return s.recovery.isPending || timestamp < s.recovery.endsAt
}

// hasOutageLapse reports whether a lease has lapsed by timestamp although a quarter of it remained
// at the last certificate. Providers renew about halfway, so one with less left had already gone.
func (s *Seat) hasOutageLapse(timestamp int64) bool {
	certifiedAt := s.durable.CertifiedAt
	if outage := timestamp - certifiedAt; outage <= epoch.MaxSnapshotAge || outage > s.config.Parameters.MaxLease {
		return outage > epoch.MaxSnapshotAge
	}
	entries := s.durable.Records.ListUncovered(s.config.Parameters, snapshot.State{}, certifiedAt)
	return slices.ContainsFunc(entries, func(entry snapshot.Entry) bool {
		issuedAt, expiresAt := entry.Record.IssuedAt(), entry.Record.ExpiresAt()
		return !entry.Record.IsWithdrawal() && expiresAt <= timestamp && expiresAt-certifiedAt > (expiresAt-issuedAt)/4
	})
}

// agreesWithRecovery accepts a needless mark where it is harmless: a backup replaces an unsealed
// checkpoint, and an overdue seal must not wait for members to agree.
func (s *Seat) agreesWithRecovery(checkpoint *snapshot.Checkpoint) bool {
	if checkpoint.Recovering == s.isRecovering(checkpoint.Timestamp) {
		return true
	}
	return checkpoint.Recovering && (!checkpoint.Sealed || s.getSealDelay(checkpoint.Timestamp) > sealTimeout)
}

func (s *Seat) observeCertifiedCheckpoint(checkpoint *snapshot.Checkpoint) {
	timestamp := checkpoint.Timestamp
	if timestamp <= s.durable.CertifiedAt {
		return
	}
	// An unmarked certificate shows that only this seat was cut off.
	if checkpoint.Recovering && (s.recovery.isPending || s.hasOutageLapse(timestamp)) {
		s.recovery.endsAt = timestamp + renewalGracePeriod
	}
	s.recovery.isPending = false
	s.durable.CertifiedAt = timestamp
}
