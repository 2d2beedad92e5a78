package fetch

// HasRefreshTimer reports whether a refresh of the shared servers is scheduled.
func (c *Client) HasRefreshTimer() bool {
	c.shared.mutex.Lock()
	defer c.shared.mutex.Unlock()
	for _, known := range c.shared.stripes {
		if known.timer != nil {
			return true
		}
	}
	return false
}

// EvictKeys has the effect of concurrent lookups in more than maxKeySetCount other cohorts.
func (c *Client) EvictKeys() { c.partialKeys.Purge() }
