package seat

import (
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
)

// Offense is an invalid message that Member has signed.
type Offense struct {
	Member   epoch.Member
	Envelope *message.Envelope
	Cause    error
}

// banSender makes the seat ignore the sender of envelope, whose signature is verified. It reports each sender once.
func (e *environment) banSender(envelope *message.Envelope, cause error) {
	if !e.banned.Contains(envelope.Sender) {
		e.banned.Add(envelope.Sender)
		e.output.Offenses = append(e.output.Offenses, Offense{e.Cohort.Members[envelope.Sender], envelope, cause})
	}
}
