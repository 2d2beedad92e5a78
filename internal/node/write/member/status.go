package member

import (
	"slices"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/protocol/cohort/host"
)

// Stats describes the seats of a peer.
type Stats struct {
	// SeatCount counts the seats of active and announced cohorts. The next three count some of them.
	SeatCount int `json:"seat_count"`
	// CatchingUpSeatCount seats do not vote yet after a restart.
	CatchingUpSeatCount int `json:"catching_up_seat_count"`
	// StalledSeatCount seats have no certificate that is fresh enough for a complete lookup.
	StalledSeatCount int `json:"stalled_seat_count"`
	// IncompleteSeatCount seats have a latest certificate that is marked incomplete.
	IncompleteSeatCount int `json:"incomplete_seat_count"`
	// SealedSeatCount counts the seats that wait for their successors to take over.
	SealedSeatCount int `json:"sealed_seat_count"`
	// RecordCount is the number of live records in the unsealed seats' latest certificates.
	RecordCount int `json:"record_count"`
	// CertificateAge is the longest time for which an active seat has had no new certificate.
	CertificateAge time.Duration `json:"certificate_age_ns"`
	// StorageError is set while the seats cannot use the disk, and therefore withhold votes.
	StorageError string `json:"storage_error,omitempty"`
}

// Stats returns the current figures.
func (s *Service) Stats() (stats Stats) {
	view, now := s.getView(), s.getTime()
	if view.StorageError != nil {
		stats.StorageError = view.StorageError.Error()
	}
	for _, seat := range view.Seats {
		stats.addSeat(seat, now)
	}
	return stats
}

func (s *Stats) addSeat(seat host.SeatView, now int64) {
	if seat.IsSealed {
		s.SealedSeatCount++
		return
	}
	s.SeatCount++
	if seat.IsCatchingUp {
		s.CatchingUpSeatCount++
	}
	age := now - seat.ServesFrom
	if latest, _ := seat.GetLatest(); latest != nil {
		age = now - latest.Checkpoint.Timestamp
		s.RecordCount += int(latest.Checkpoint.RecordCount)
		if !latest.IsComplete() {
			s.IncompleteSeatCount++
		}
	}
	if age > epoch.MaxSnapshotAge {
		s.StalledSeatCount++
	}
	s.CertificateAge = max(s.CertificateAge, time.Duration(age)*time.Millisecond)
}

// IsHandedOver reports whether successors have imported the state of every seat of the peer.
func (s *Service) IsHandedOver() bool {
	return !slices.ContainsFunc(s.getView().Seats, func(seat host.SeatView) bool { return !seat.IsInherited })
}
