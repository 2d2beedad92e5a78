package mempool

import "container/heap"

// heldIndex orders the live held writes for offers, so that an offer takes time logarithmic in their number. The flag does
// not use it. A write's deadline is computed again when its registration changes, when it is offered, and at each transition.
type heldIndex struct {
	// transitions has every indexed write. urgent and regular have those that can be offered.
	transitions, urgent, regular writeHeap
	// nearCount counts the writes within the duration of a save from their deadline, and delayedCount
	// the due ones that have waited for minBacklogDelay.
	nearCount, delayedCount int
	// recoversAt is the value of Pool.recoversAt for which the deadlines hold.
	recoversAt int64
}

// heldWrite is an element of a heldIndex.
type heldWrite struct {
	candidate
	registration *registration
	// changesAt is the next time at which queue, isNear or isDelayed can change.
	changesAt         int64
	isNear, isDelayed bool
	// queue is the urgent heap, the regular one, or nil.
	queue *writeHeap
	// heapIndexes holds the element's index in its queue and in the transitions.
	heapIndexes [2]int
}

// writeHeap implements heap.Interface.
type writeHeap struct {
	elements []*heldWrite
	// isByTime orders by changesAt instead of by candidate.
	isByTime bool
}

func (h *writeHeap) getIndex(element *heldWrite) *int {
	if h.isByTime {
		return &element.heapIndexes[1]
	}
	return &element.heapIndexes[0]
}

func (h *writeHeap) Len() int { return len(h.elements) }

func (h *writeHeap) Less(i, j int) bool {
	if h.isByTime {
		return h.elements[i].changesAt < h.elements[j].changesAt
	}
	return compareCandidates(h.elements[i].candidate, h.elements[j].candidate) < 0
}

func (h *writeHeap) Swap(i, j int) {
	h.elements[i], h.elements[j] = h.elements[j], h.elements[i]
	*h.getIndex(h.elements[i]), *h.getIndex(h.elements[j]) = i, j
}

func (h *writeHeap) Push(value any) {
	element, _ := value.(*heldWrite)
	*h.getIndex(element) = len(h.elements)
	h.elements = append(h.elements, element)
}

func (h *writeHeap) Pop() any {
	last := len(h.elements) - 1
	element := h.elements[last]
	h.elements[last] = nil
	h.elements = h.elements[:last]
	return element
}

func (h *writeHeap) removeElement(element *heldWrite) { heap.Remove(h, *h.getIndex(element)) }

func (x *heldIndex) countElement(element *heldWrite, sign int) {
	if element.isNear {
		x.nearCount += sign
	}
	if element.isDelayed {
		x.delayedCount += sign
	}
}

func (x *heldIndex) addElement(element *heldWrite) {
	element.registration.indexed = append(element.registration.indexed, element)
	x.countElement(element, 1)
	heap.Push(&x.transitions, element)
	if element.queue != nil {
		heap.Push(element.queue, element)
	}
}

func (x *heldIndex) removeRegistration(r *registration) {
	for _, element := range r.indexed {
		x.countElement(element, -1)
		x.transitions.removeElement(element)
		if element.queue != nil {
			element.queue.removeElement(element)
		}
	}
	r.indexed = nil
}

// indexRegistration replaces the elements of r in the index.
func (p *Pool) indexRegistration(now int64, r *registration) {
	p.held.removeRegistration(r)
	for _, w := range r.writes {
		if w != nil && w.isHeld() && r.log != nil && w.Record.IsLive(now) {
			p.held.addElement(p.newHeldWrite(now, r, w))
		}
	}
}

// newHeldWrite makes w urgent from the duration of a save before it would cause the flag. Until then, it waits for as
// long as the coordinators need if they have it already. In each queue, the least offered write is first.
func (p *Pool) newHeldWrite(now int64, r *registration, w *write) *heldWrite {
	deadline, saveDuration := max(p.getDeadline(r, r.stored, now), p.recoversAt), p.getSaveDuration()
	element := &heldWrite{
		candidate:    candidate{write: w, round: overdueWeight * w.offerCount, priority: deadline / p.config.Parameters.RoundInterval},
		registration: r,
		changesAt:    w.Record.ExpiresAt(),
	}
	hasReached := func(at int64) bool {
		if now < at {
			element.changesAt = min(element.changesAt, at)
		}
		return now >= at
	}
	switch {
	case hasReached(deadline - saveDuration):
		element.queue = &p.held.urgent
		element.isNear = !hasReached(deadline + saveDuration + 1)
		if hasReached(deadline) {
			element.round = w.offerCount
		}
	case hasReached(w.heldAt + saveDuration):
		element.queue = &p.held.regular
	}
	element.isDelayed = w.isDue && hasReached(w.queuedAt+minBacklogDelay)
	return element
}

// refreshDeadlines takes time linear in the pool if the recovery was extended, as by each write that a full pool refuses.
func (p *Pool) refreshDeadlines(now int64) {
	if p.held.recoversAt == p.recoversAt {
		return
	}
	p.held.recoversAt = p.recoversAt
	for _, r := range p.registrations {
		p.indexRegistration(now, r)
	}
}

// advanceIndex applies the transitions until now.
func (p *Pool) advanceIndex(now int64) {
	x := &p.held
	for x.transitions.Len() > 0 && x.transitions.elements[0].changesAt <= now {
		p.indexRegistration(now, x.transitions.elements[0].registration)
	}
}

// takeHeldWrites removes up to maxCount leading elements from queue. The caller must index their registrations again.
func takeHeldWrites(queue *writeHeap, maxCount int) (taken []*heldWrite) {
	for range min(queue.Len(), maxCount) {
		first := queue.elements[0]
		queue.removeElement(first)
		first.queue = nil
		taken = append(taken, first)
	}
	return taken
}
