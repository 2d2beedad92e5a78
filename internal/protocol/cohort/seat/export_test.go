package seat

import (
	"errors"

	"example.com/cohortnet/internal/format/snapshot"
)

// Submit parses, verifies and queues a write, as a driver does.
func (s *Seat) Submit(now int64, registration snapshot.Registration, isEscalated bool) error {
	entry, err := registration.Parse()
	if err != nil {
		return err
	}
	submission := &Submission{Entry: entry, IsEscalated: isEscalated}
	if err := s.AddSubmission(now, submission); !errors.Is(err, ErrUnverified) {
		return err
	}
	if err := submission.Verify(); err != nil {
		return err
	}
	return s.AddSubmission(now, submission)
}
