package fetch

// EvictKeys has the effect of concurrent lookups in more than maxKeySetCount other cohorts.
func (c *Client) EvictKeys() { c.partialKeys.Purge() }
