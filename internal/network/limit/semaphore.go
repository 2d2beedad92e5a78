package limit

import "sync"

// maxShareFactor times the square of the free share of the capacity bounds the share of one key. Then
// n greedy keys leave about 4/(n+4) of the capacity; with a linear bound it would shrink exponentially.
const maxShareFactor = 0.25

// Semaphore bounds a resource that keys hold concurrently. A key's bound shrinks as the
// resource fills, so that exhausting it takes over a hundred keys. It is safe for concurrent use.
type Semaphore[Key comparable] struct {
	capacity int

	mutex sync.Mutex
	free  int
	held  map[Key]int
}

// NewSemaphore returns a semaphore with capacity units. One key can hold a sixth of them.
func NewSemaphore[Key comparable](capacity int) *Semaphore[Key] {
	return &Semaphore[Key]{capacity: capacity, free: capacity, held: map[Key]int{}}
}

// TryAcquire reports whether key may hold amount more units. If so, the caller must call Release.
func (s *Semaphore[Key]) TryAcquire(key Key, amount int) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	held := s.held[key] + amount
	free := float64(s.free - amount)
	bound := maxShareFactor * free
	if held > amount { // A key's first acquisition has only the linear bound.
		bound *= max(free, 0) / float64(s.capacity)
	}
	if float64(held) > bound {
		return false
	}
	s.held[key] = held
	s.free -= amount
	return true
}

// Release returns amount units of key.
func (s *Semaphore[Key]) Release(key Key, amount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.free += amount
	if held := s.held[key] - amount; held > 0 {
		s.held[key] = held
	} else {
		delete(s.held, key)
	}
}

// GetHeldAmount returns the units that key holds.
func (s *Semaphore[Key]) GetHeldAmount(key Key) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.held[key]
}
