package member

import (
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/snapshot"
)

// ListCertifiedStates returns the readable states that the peer's seat in the cohort with id retains, oldest first.
func (s *Service) ListCertifiedStates(id epoch.CohortID) []snapshot.CertifiedState {
	for _, seat := range s.getView().Seats {
		if seat.Cohort == id {
			return seat.ListCertifiedStates()
		}
	}
	return nil
}
