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
func (o *outbox) banSender(envelope *message.Envelope, cause error) {
	if !o.banned.Contains(envelope.Sender) {
		o.banned.Add(envelope.Sender)
		o.output.Offenses = append(o.output.Offenses, Offense{o.seat.Cohort.Members[envelope.Sender], envelope, cause})
	}
}
