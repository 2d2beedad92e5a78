package enrollment

// SetPublicPort replaces Config.PublicPort in later check-ins. It does nothing unless the peer offers a seat.
func (c *Client) SetPublicPort(port uint16) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.template.Seat != nil {
		offer := *c.template.Seat // requests in flight share the previous offer
		offer.Port = port
		c.template.Seat = &offer
		for _, s := range c.sessions {
			s.probeAttemptCount = max(s.probeAttemptCount, initialAttemptCount)
		}
	}
}

// GetPublicPort returns the port of the seat offer if the authorities can reach the peer, and otherwise 0.
func (c *Client) GetPublicPort() uint16 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.template.Seat == nil || !c.status.Reachable {
		return 0
	}
	return c.template.Seat.Port
}
