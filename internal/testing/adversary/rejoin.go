package adversary

// absentCheckInCount check-in intervals of silence take a peer off the roster.
const absentCheckInCount = 4

// recordSeat notes that the peer has a seat, which is what rejoining is meant to obtain.
func (l *Liar) recordSeat(exchange *Exchange) verdict {
	if isSeatRequest(exchange.Request) {
		l.seatedAt.Store(l.now())
	}
	return unchanged
}

// leaveRoster makes a peer without a seat drop off the roster and rejoin it, in turns, once the
// network has formed. Ticket requests continue.
func (l *Liar) leaveRoster(c *checkInCall) verdict {
	phaseDuration := absentCheckInCount * l.coalition.config.Genesis.Parameters.GetCheckInInterval().Milliseconds()
	if c.request.Ticket != nil || c.request.KnownGeneration == 0 || l.now()-l.seatedAt.Load() < phaseDuration {
		return unchanged
	}
	return dropIf((l.now()+l.rotationOffset)/phaseDuration%2 == 0)
}
