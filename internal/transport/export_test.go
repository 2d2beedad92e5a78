package transport

// SetConnectionCapacity lowers the limit on outbound QUIC connections before the first call.
func (e *Endpoint) SetConnectionCapacity(capacity int) { e.connections.capacity = capacity }
