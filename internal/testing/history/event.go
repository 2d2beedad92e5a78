// Package history defines the log of a test run: what clients sent and
// received, the ground truth, the injected faults and the resource usage.
//
// A history is a JSON Lines file. Each line is an object with exactly one key,
// the event's Kind. The first line states the format version:
//
//	{"version":1}
//	{"issued":{"time":1799379000000000,"topic":"transcode-av1","record":{...}}}
//	{"lookup":{"topic":"transcode-av1","count":50,"status":"complete",...}}
//
// Each process writes its own file. The order of lines carries no meaning, so
// concatenating files merges them. A lookup names its records by Fingerprint;
// the same file holds the bytes of each of these in a "record" event.
//
// The package imports no protocol package.
package history

import "time"

// FormatVersion is the version of the file format that this package reads and writes.
const FormatVersion = 1

// Time is a timestamp in Unix microseconds, on the recorder's clock rather than
// on the possibly skewed clock of a peer.
type Time int64

// Add returns t plus duration.
func (t Time) Add(duration time.Duration) Time { return t + Time(duration.Microseconds()) }

// Sub returns the duration from earlier to t.
func (t Time) Sub(earlier Time) time.Duration { return time.Duration(t-earlier) * time.Microsecond }

// Kind is the JSON key of an event.
type Kind string

// The event kinds, one for each field of Event.
const (
	KindVersion  Kind = "version"
	KindRun      Kind = "run"
	KindIssued   Kind = "issued"
	KindSaved    Kind = "saved"
	KindPresence Kind = "presence"
	KindIntent   Kind = "intent"
	KindOutage   Kind = "outage"
	KindFault    Kind = "fault"
	KindRecord   Kind = "record"
	KindLookup   Kind = "lookup"
	KindResource Kind = "resource"
	KindMachine  Kind = "machine"
)

// Event is one line of a history. Exactly one field is set.
type Event struct {
	Version  int       `json:"version,omitempty"`
	Run      *Run      `json:"run,omitempty"`
	Issued   *Issued   `json:"issued,omitempty"`
	Saved    *Saved    `json:"saved,omitempty"`
	Presence *Presence `json:"presence,omitempty"`
	Intent   *Intent   `json:"intent,omitempty"`
	Outage   *Outage   `json:"outage,omitempty"`
	Fault    *Fault    `json:"fault,omitempty"`
	Record   *Record   `json:"record,omitempty"`
	Lookup   *Lookup   `json:"lookup,omitempty"`
	Resource *Resource `json:"resource,omitempty"`
	Machine  *Machine  `json:"machine,omitempty"`
}

// Run describes the whole run. A history needs at least one; all must be equal.
type Run struct {
	Scenario  string `json:"scenario"`
	NetworkID []byte `json:"network_id"`
	PeerCount int    `json:"peer_count"`
	// JoinStart is when the first peer starts.
	JoinStart Time `json:"join_start,omitempty"`
	// Start and End bound the measured interval. Operations outside it are
	// checked, but excluded from the performance figures.
	Start Time `json:"start"`
	End   Time `json:"end"`
	// WindowSeconds is the length of the report's time windows. Zero selects 10.
	WindowSeconds int `json:"window_seconds,omitempty"`
	// ClockErrorMillis bounds the difference between the recorders' clocks. It
	// is zero on one machine.
	ClockErrorMillis int `json:"clock_error_ms,omitempty"`
	// Hosts names the machines of a run on many hosts.
	Hosts []string `json:"hosts,omitempty"`
	// Phases lists the keys of Trace.Phases in the order of a typical lookup.
	Phases []string `json:"phases,omitempty"`
}

// Issued states that a provider signed a registration, a renewal or a
// withdrawal. It must be written before the record is sent.
type Issued struct {
	Time   Time   `json:"time"`
	Topic  string `json:"topic"`
	Record Record `json:"record"`
	// Faulty marks a provider that belongs to the attacker.
	Faulty bool `json:"faulty,omitempty"`
}

// Saved states that a provider was told that an issued record is saved.
type Saved struct {
	Time       Time        `json:"time"`
	Record     Fingerprint `json:"record"`
	AckCount   int         `json:"ack_count"`
	CohortSize int         `json:"cohort_size"`
	// Generation, Cohort and Prefix identify the issuer of the receipt.
	// Generation is zero if the client cannot see them.
	Generation uint64 `json:"generation,omitempty"`
	Cohort     int    `json:"cohort,omitempty"`
	Prefix     string `json:"prefix,omitempty"`
}

// Presence states that a provider went offline or came back. A provider is
// online until its first Presence event.
type Presence struct {
	Time      Time   `json:"time"`
	PublicKey []byte `json:"public_key"`
	Online    bool   `json:"online"`
	// Host is an index into Run.Hosts.
	Host int `json:"host,omitempty"`
}

// Intent states that a provider's operator asked it to advertise or to withdraw.
// It must be written before the call.
type Intent struct {
	Time       Time   `json:"time"`
	Topic      string `json:"topic"`
	PublicKey  []byte `json:"public_key"`
	Advertises bool   `json:"advertises"`
	Faulty     bool   `json:"faulty,omitempty"`
}

// Outage states that a provider was online, but disconnected or on a stepped clock.
// Without PublicKey it applies to all providers.
type Outage struct {
	PublicKey []byte `json:"public_key,omitempty"`
	Start     Time   `json:"start"`
	End       Time   `json:"end"`
}

// Fault is an injected fault. End is when its cause was removed (partition
// healed, processes restarted), and equals Start for a permanent loss.
type Fault struct {
	Name  string `json:"name"`
	Start Time   `json:"start"`
	End   Time   `json:"end"`
}

// Status is the outcome of a lookup.
type Status string

// The outcomes that a lookup may have.
const (
	StatusComplete Status = "complete"
	StatusPartial  Status = "partial"
	StatusRefused  Status = "refused"
)

// Lookup is one read and its result: a sample (Count > 0), a read of one
// provider (TargetKey set) or a full listing (neither).
type Lookup struct {
	// Stream names the workload stream, for the per-stream figures.
	Stream string `json:"stream,omitempty"`
	// Seeker distinguishes the seekers of a run.
	Seeker    int    `json:"seeker"`
	Topic     string `json:"topic"`
	Count     int    `json:"count,omitempty"`
	TargetKey []byte `json:"target_key,omitempty"`
	// Host is an index into Run.Hosts, and Region is the seeker's emulated region.
	Host   int    `json:"host,omitempty"`
	Region string `json:"region,omitempty"`
	// Filtered marks a lookup that asked for a subset of the topic.
	Filtered     bool `json:"filtered,omitempty"`
	AllowPartial bool `json:"allow_partial,omitempty"`
	// Tag is set if the only condition of a filtered lookup is this tag.
	Tag string `json:"tag,omitempty"`

	// Scheduled is the open-loop arrival time, from which latency counts.
	// Start is read before the call and End immediately after it.
	Scheduled Time `json:"scheduled"`
	Start     Time `json:"start"`
	End       Time `json:"end"`

	Status Status `json:"status"`
	// Reason explains a partial or refused result.
	Reason string `json:"reason,omitempty"`
	// AffectedPrefixes are the shards that a partial result lacks.
	AffectedPrefixes []string `json:"affected_prefixes,omitempty"`
	// SnapshotTime is the timestamp that the result reports for its snapshot.
	SnapshotTime Time `json:"snapshot_time,omitempty"`
	// Shards maps each leaf prefix (base-4 digits, "" for an unsplit topic) to
	// the exact population that the result reports for it.
	Shards map[string]int `json:"shards,omitempty"`
	// Bound is what a partial result states about its bias. Histories of earlier releases lack it.
	Bound *Bound `json:"bound,omitempty"`
	// Records are the returned providers. Writer.WriteLookup sets the field.
	Records Fingerprints `json:"records,omitempty"`
	// ByteCount is the seeker's traffic for this lookup, or zero if unknown.
	ByteCount int64  `json:"byte_count,omitempty"`
	Trace     *Trace `json:"trace,omitempty"`
}

// Bound holds the statements of a partial result.
type Bound struct {
	Coverage  float64 `json:"coverage"`
	IsBounded bool    `json:"bounded"`
	// CoveredShards maps the prefix of each shard that counts toward Coverage to the time of its certificate.
	CoveredShards map[string]Time `json:"covered_shards"`
	// SettledShards lists the prefixes of the covered shards that have a settled gap.
	SettledShards []string `json:"settled_shards,omitempty"`
}

// Resource is a sample of one process, to be taken about every 2 s and at exit.
type Resource struct {
	Time Time `json:"time"`
	// Process is unique in the run; a restarted process has a new name.
	// Writer.Write sets an empty name to that of its file.
	Process string `json:"process"`
	// CPUSeconds is the cumulative user and system time.
	CPUSeconds  float64 `json:"cpu_seconds"`
	MemoryBytes int64   `json:"memory_bytes"`
	DiskBytes   int64   `json:"disk_bytes,omitempty"`
	// LiveHeapBytes is the part of MemoryBytes that the latest garbage collection found reachable.
	LiveHeapBytes int64 `json:"live_heap_bytes,omitempty"`
	// JoiningPeerCount counts the process's initial serving peers that have yet to appear on the roster.
	JoiningPeerCount int `json:"joining_peer_count,omitempty"`
	// SeekerBytes is the cumulative traffic, sent and received, of the
	// process's seekers. It is the alternative to Lookup.ByteCount.
	SeekerBytes int64         `json:"seeker_bytes,omitempty"`
	Peers       []PeerTraffic `json:"peers,omitempty"`
	// Replicas describes the replicas that the process's honest peers run.
	Replicas []Replica `json:"replicas,omitempty"`
}

// Replica is the state of one replica of a topic or stripe.
type Replica struct {
	// AgeMillis is the age of its latest snapshot, unless IsStarting.
	AgeMillis  int64 `json:"age,omitempty"`
	IsStarting bool  `json:"starting,omitempty"`
	// IsOrphan is set if it follows the members, because no parent answered.
	IsOrphan bool `json:"orphan,omitempty"`
}

// PeerTraffic holds one peer's cumulative byte counters. A decrease between
// samples means that the peer restarted from zero.
type PeerTraffic struct {
	Peer          int   `json:"peer"`
	SentBytes     int64 `json:"sent"`
	ReceivedBytes int64 `json:"received"`
	// Faulty marks a liar, which chooses its own traffic.
	Faulty bool `json:"faulty,omitempty"`
}
