package transport

import "time"

// Class is the priority of a message, in admission and in egress. A greater value is served first.
type Class int8

// The classes in ascending order. The zero value is ClassLookup.
const (
	// ClassBackground gets only capacity that is left over: prefetches, scans, and hosts above their share.
	ClassBackground Class = iota - 1
	// ClassLookup starts a lookup.
	ClassLookup
	// ClassRecords finishes a lookup, whose earlier work a refusal would waste.
	ClassRecords
	// ClassReplication keeps replicas current.
	ClassReplication
	// ClassTransfer carries state between seats, and every large response of a higher class.
	ClassTransfer
	// ClassControl carries writes and the directory's traffic.
	ClassControl
	// ClassRound carries a cohort's rounds.
	ClassRound

	classCount = int(ClassRound-ClassBackground) + 1
)

// egressQueueCount is less than classCount because the classes of lookups share a queue:
// once admitted, a response should not starve behind those of other lookups.
const egressQueueCount = 5

// classPolicy holds the thresholds beyond which the requests of a class are shed.
type classPolicy struct {
	// maxWait bounds the wait for the CPU, and maxOverloadWait does so while such waits persist.
	maxWait, maxOverloadWait time.Duration
	// maxEgressDelay bounds the time that the uplink needs for the bytes ahead of the response.
	maxEgressDelay time.Duration
	// budgetReserve is the share of the budget's burst that is left to higher classes.
	budgetReserve float64
	// queueIndex selects the egress queue. Queue 0 is served first.
	queueIndex int
}

var classPolicies = [classCount]classPolicy{
	{100 * time.Millisecond, 10 * time.Millisecond, 10 * time.Millisecond, 0.85, 4}, // ClassBackground
	{500 * time.Millisecond, targetWait, 100 * time.Millisecond, 0.6, 4},            // ClassLookup
	{500 * time.Millisecond, 4 * targetWait, 200 * time.Millisecond, 0.5, 4},        // ClassRecords
	{time.Second, time.Second, 500 * time.Millisecond, 0.42, 3},                     // ClassReplication
	{time.Second, time.Second, 500 * time.Millisecond, 0.35, 2},                     // ClassTransfer
	{2 * time.Second, time.Second, time.Second, 0.05, 1},                            // ClassControl
	{silenceTimeout, silenceTimeout, maxQueueDelay, 0, 0},                           // ClassRound
}

// getIndex returns the position of c in an array of classCount elements.
func (c Class) getIndex() int { return int(c - ClassBackground) }

func (c Class) getPolicy() *classPolicy { return &classPolicies[c.getIndex()] }

// ProfilePrefixSize is the number of leading bytes that determine a request's profile.
const ProfilePrefixSize = 16

// RequestProfile is what a server knows of a request before it decodes it.
type RequestProfile struct {
	Class Class
	// Cost is the handler's typical CPU time.
	Cost time.Duration
	// MaxSize is the size of the largest valid request, in bytes. The body of a larger stream request is not read.
	MaxSize int
	// IsExpendable exempts a datagram request of ClassControl from Statistics.ShedWrites.
	IsExpendable bool
	// MinBindingSize, unless it is 0, makes a datagram request of at least that size binding if it is not expendable.
	// Nothing else that its host sends can displace a binding request, and every refusal of one counts in Statistics.ShedWrites.
	MinBindingSize int
	// IsShort lets the goroutine that reads the socket run the handler. Such a handler may make calls and wait
	// for its context. Before it blocks on anything else, it must call ReleaseReader, or have ClassRound.
	IsShort bool
}
