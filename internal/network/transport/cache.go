package transport

// rotatingCache is a map that approximates least-recently-used eviction with two
// generations of entries. It allocates nothing while empty, and is not safe for concurrent use.
type rotatingCache[Key comparable, Value any] struct {
	// costLimit is the total cost at which the current generation is rotated out.
	costLimit         int
	cost              int
	current, previous map[Key]cacheEntry[Value]
}

type cacheEntry[Value any] struct {
	value Value
	cost  int
}

// getValue returns the value of key and moves it to the current generation.
func (c *rotatingCache[Key, Value]) getValue(key Key) (Value, bool) {
	entry, found := c.current[key]
	if !found {
		if entry, found = c.previous[key]; found {
			c.setValue(key, entry.value, entry.cost)
		}
	}
	return entry.value, found
}

func (c *rotatingCache[Key, Value]) setValue(key Key, value Value, cost int) {
	c.cost += cost - c.current[key].cost
	if c.cost > c.costLimit {
		c.rotateGenerations()
		c.cost = cost
	}
	if c.current == nil {
		c.current = map[Key]cacheEntry[Value]{}
	}
	delete(c.previous, key)
	c.current[key] = cacheEntry[Value]{value, cost}
}

// rotateGenerations evicts the entries that were not used since the last rotation.
func (c *rotatingCache[Key, Value]) rotateGenerations() {
	c.previous, c.current, c.cost = c.current, nil, 0
}

func (c *rotatingCache[Key, Value]) countEntries() int { return len(c.current) + len(c.previous) }
