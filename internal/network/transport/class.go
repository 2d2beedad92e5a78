package transport

import "time"

// Class is the priority of a message, in admission and in egress. A greater value is served first.
type Class int8

// The classes in ascending order. The zero value is ClassLookup.
const (
	// ClassBackground is served only by a mostly idle peer: prefetches, scans, and hosts above their share.
	ClassBackground Class = iota - 1
	// ClassLookup starts a lookup.
	ClassLookup
	// ClassRecords finishes a lookup, whose earlier work a refusal would waste.
	ClassRecords
	// ClassReplication keeps replicas current.
	ClassReplication
	// ClassControl carries writes, handovers and the directory's traffic.
	ClassControl
	// ClassRound carries a cohort's rounds.
	ClassRound

	classCount = int(ClassRound-ClassBackground) + 1
)

// getIndex returns the position of c in an array of classCount elements.
func (c Class) getIndex() int { return int(c - ClassBackground) }

// RequestProfile is what a server knows of a request before it decodes it.
type RequestProfile struct {
	Class Class
	// Cost is the handler's typical CPU time.
	Cost time.Duration
	// MaxSize is the size of the largest valid request, in bytes.
	MaxSize int
}
