package manifest

// turnRating is the outcome of a coordinator's latest finished turn. The zero value presumes a fast one.
type turnRating struct {
	timestamp int64
	// isSlow is set if the turn had no certificate after twice the expected time.
	isSlow bool
}

// rateTurns updates c.ratings from the ballots whose outcome is known.
func (c *coordinator) rateTurns() {
	maxDuration := 2 * c.estimateRound(len(c.reports.best))
	for key, b := range c.voter.ballots {
		if b.receivedAt == 0 || key.timestamp <= c.ratings[key.coordinator].timestamp {
			continue
		}
		if isFast := b.decidedAt <= b.receivedAt+maxDuration && b.isCertified(); isFast || c.seat.Peer.Now > b.receivedAt+maxDuration {
			c.ratings[key.coordinator] = turnRating{key.timestamp, !isFast}
		}
	}
}

// outpacesCoordinator reports whether the seat need not wait for the proposals of coordinator, whose uplink is probably
// slow. If all turns are slow, the members are, and every coordinator waits.
func (c *coordinator) outpacesCoordinator(coordinator int) bool {
	return c.ratings[coordinator].isSlow && !c.ratings[c.seat.SeatIndex].isSlow
}
