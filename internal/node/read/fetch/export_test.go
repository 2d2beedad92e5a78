package fetch

// HasRefreshTimer reports whether a refresh of the neighbors is scheduled.
func (c *Client) HasRefreshTimer() bool {
	c.neighbors.mutex.Lock()
	defer c.neighbors.mutex.Unlock()
	return c.neighbors.timer != nil
}

// EvictKeys has the effect of concurrent lookups in more than maxKeySetCount other cohorts.
func (c *Client) EvictKeys() { c.partialKeys.Purge() }
