package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
)

// Limits that keep a schedule within memory and its arithmetic far from overflow.
const (
	maxCount    = 1_000_000
	maxDuration = Duration(48 * time.Hour)
	maxExponent = 10
	minPositive = 1e-9
	oneSecond   = Duration(time.Second)
)

// validator collects every error, so that one attempt shows all of them.
type validator struct {
	*Scenario
	// prefix is the path of the list element under validation.
	prefix string
	errs   []error
}

func (v *validator) require(condition bool, field string, value any, expected string) {
	if !condition {
		v.errs = append(v.errs, fmt.Errorf("%s%s=%.80q, expected %s", v.prefix, field, fmt.Sprint(value), expected))
	}
}

func requireRange[T cmp.Ordered](v *validator, field string, value, minimum, maximum T) {
	v.require(value >= minimum && value <= maximum, field, value, fmt.Sprintf("%v to %v", minimum, maximum))
}

func requireOneOf[T ~string](v *validator, field string, value T, choices ...T) {
	v.require(slices.Contains(choices, value), field, value, fmt.Sprintf("one of %q", choices))
}

func validateEach[T any](v *validator, field string, elements []T, validateElement func(*T)) {
	parent := v.prefix
	for index := range elements {
		v.prefix = fmt.Sprintf("%s%s.%d.", parent, field, index)
		validateElement(&elements[index])
	}
	v.prefix = parent
}

func (s *Scenario) validate() error {
	v := &validator{Scenario: s}
	v.require(s.Version == FormatVersion, "version", s.Version, fmt.Sprint(FormatVersion))
	v.require(s.Name != "", "name", s.Name, "a name")
	requireRange(v, "peer_count", s.PeerCount, 1, maxCount)
	requireRange(v, "unreachable_peer_count", s.UnreachablePeerCount, 0, maxCount)
	requireRange(v, "authority_count", s.AuthorityCount, 1, epoch.MaxAuthorityCount)
	requireRange(v, "rate_scale", s.RateScale, minPositive, 1000)
	requireRange(v, "churn.hourly_fraction", s.Churn.HourlyFraction, 0, 100)
	requireRange(v, "churn.pareto_shape", s.Churn.ParetoShape, 1.01, 100)
	requireRange(v, "server_cores", s.ServerCoreCount, 0, maxCount)
	v.validateTiming()
	v.validateNetwork()
	v.validateLiars()
	validateEach(v, "leases", s.Leases, func(lease *Lease) {
		const unit = Duration(time.Millisecond)
		requireRange(v, "duration", lease.Duration, Duration(s.Parameters.MinLease)*unit, Duration(s.Parameters.MaxLease)*unit)
		requireRange(v, "weight", lease.Weight, minPositive, maxCount)
	})
	remaining := 1 + minPositive
	validateEach(v, "clock_offsets", s.ClockOffsets, func(entry *ClockOffset) {
		requireRange(v, "fraction", entry.Fraction, 0, remaining)
		remaining -= entry.Fraction
	})
	requireRange(v, "len(tags)", len(s.Tags), 0, record.MaxTagCount)
	validateEach(v, "tags", s.Tags, func(tag *Tag) {
		requireRange(v, "len(name)", len(tag.Name), 1, record.MaxTagLength)
		requireRange(v, "fraction", tag.Fraction, 0, 1)
	})
	validateEach(v, "topics", s.Topics, v.validateTopicGroup)
	validateEach(v, "streams", s.Streams, v.validateStream)
	validateEach(v, "faults", s.Faults, v.validateFault)
	return errors.Join(append(v.errs, s.Parameters.Validate(), s.Seeker.Validate())...)
}

func (v *validator) validateTiming() {
	requireRange(v, "timing.join", v.Timing.Join, 0, maxDuration)
	requireRange(v, "timing.registration", v.Timing.Registration, 0, maxDuration)
	requireRange(v, "timing.settle", v.Timing.Settle, 0, maxDuration)
	requireRange(v, "timing.warmup", v.Timing.Warmup, oneSecond, maxDuration)
	requireRange(v, "timing.duration", v.Timing.Duration, oneSecond, maxDuration)
	v.require(v.Timing.Window > 0 && v.Timing.Window%oneSecond == 0, "timing.window", v.Timing.Window, "whole seconds")
}

func (v *validator) validateNetwork() {
	network := &v.Network
	size := len(network.Regions)
	isInvalidRow := func(row []float64) bool { return len(row) != size || slices.Min(row) < 0 || slices.Max(row) > 60_000 }
	v.require(len(network.RoundTripMillis) == size && !slices.ContainsFunc(network.RoundTripMillis, isInvalidRow),
		"network.round_trip_ms", network.RoundTripMillis, fmt.Sprintf("%d by %d values from 0 to 60000, one row per region", size, size))
	v.require(size > 0 || network.JitterMillis+network.Loss == 0, "network.regions", network.Regions, "a region when jitter_ms or loss is set")
	requireRange(v, "network.jitter_ms", network.JitterMillis, 0, 60_000)
	requireRange(v, "network.loss", network.Loss, 0, 1)
	requireRange(v, "network.peer_mbit_s", network.PeerMegabitsPerSecond, 0, maxCount)
	validateEach(v, "network.links", network.Links, func(class *LinkClass) {
		requireRange(v, "weight", class.Weight, minPositive, maxCount)
		requireRange(v, "uplink_mbit_s", class.UplinkMegabitsPerSecond, 0, maxCount)
		requireRange(v, "downlink_mbit_s", class.DownlinkMegabitsPerSecond, 0, maxCount)
		requireRange(v, "queue", class.Queue, 0, 60*oneSecond)
		requireRange(v, "burst_loss", class.BurstLoss, 0, 1)
		requireRange(v, "burst_duration", class.BurstDuration, 0, 60*oneSecond)
	})
}

func (v *validator) validateLiars() {
	requireRange(v, "liars.fraction", v.Liars.Fraction, 0, 1)
	requireRange(v, "liars.authority_count", v.Liars.AuthorityCount, 0, (v.AuthorityCount-1)/3)
	if unit := Duration(time.Millisecond); v.Liars.Lease != 0 {
		requireRange(v, "liars.lease", v.Liars.Lease, Duration(v.Parameters.MinLease)*unit, Duration(v.Parameters.MaxLease)*unit)
	}
	var previous Duration
	validateEach(v, "liars.phases", v.Liars.Phases, func(phase *LiarPhase) {
		v.requireAscending(&previous, phase.At)
		v.require(len(phase.Behaviors) > 0, "behaviors", phase.Behaviors, "at least one behavior")
	})
}

// requireAscending checks the field "at" against *previous, and stores it there.
func (v *validator) requireAscending(previous *Duration, at Duration) {
	requireRange(v, "at", at, *previous, maxDuration)
	*previous = at
}

func (v *validator) requireTopicName(field, name string) {
	const suffixLength = len("-1000000")
	_, err := record.NewTopicID(name)
	v.require(err == nil && len(name) <= record.MaxTopicLength-suffixLength, field, name,
		fmt.Sprintf("1 to %d bytes without control characters", record.MaxTopicLength-suffixLength))
}

func (v *validator) validateTopicGroup(group *TopicGroup) {
	peerCount := v.PeerCount + v.UnreachablePeerCount
	v.requireTopicName("name", group.Name)
	v.require(v.FindTopicGroup(group.Name) == group, "name", group.Name, "a unique name")
	requireRange(v, "topic_count", group.TopicCount, 1, maxCount)
	requireRange(v, "provider_count", group.ProviderCount, 0, peerCount)
	requireRange(v, "zipf_exponent", group.ZipfExponent, 0, maxExponent)
	requireRange(v, "turnover_per_second", group.TurnoverPerSecond, 0, maxCount/max(1, v.Timing.Duration.Seconds()))
	requireRange(v, "key_skew.fraction", group.KeySkew.Fraction, 0, 1)
	prefix := group.KeySkew.Prefix
	v.require(len(prefix) <= epoch.MaxDepth && strings.Trim(prefix, "0123") == "", "key_skew.prefix", prefix,
		fmt.Sprintf("at most %d base-4 digits", epoch.MaxDepth))
	var previous Duration
	validateEach(v, "population", group.Population, func(point *PopulationPoint) {
		v.requireAscending(&previous, point.At)
		requireRange(v, "provider_count", point.ProviderCount, 0, peerCount)
	})
}

func (v *validator) validateStream(stream *Stream) {
	v.require(v.FindTopicGroup(stream.Topic) != nil, "topic", stream.Topic, "the name of an entry of topics")
	requireOneOf(v, "operation", stream.Operation, OperationSample, OperationList, OperationFind)
	v.require(stream.Tag == "" || stream.Operation == OperationSample, "tag", stream.Tag, "a tag only with operation=sample")
	requireOneOf(v, "seekers", stream.Seekers, SeekersReturning, SeekersFirstTime)
	requireRange(v, "zipf_exponent", stream.ZipfExponent, 0, maxExponent)
	requireRange(v, "seeker_interval", stream.SeekerInterval, Duration(time.Millisecond), Duration(time.Hour))
	v.require(len(stream.Rate) > 0, "rate", stream.Rate, "at least one point")
	var previous Duration
	validateEach(v, "rate", stream.Rate, func(point *RatePoint) {
		v.requireAscending(&previous, point.At)
		requireRange(v, "per_second", point.PerSecond, 0, maxCount)
	})
	validateEach(v, "sample_sizes", stream.SampleSizes, func(size *SampleSize) {
		requireRange(v, "count", size.Count, 1, maxCount)
		requireRange(v, "weight", size.Weight, minPositive, maxCount)
	})
}

func (v *validator) validateFault(fault *Fault) {
	requireOneOf(v, "kind", fault.Kind, FaultKill, FaultShutdown, FaultPowerLoss, FaultEmptyDisk, FaultOldDisk, FaultFullDisk,
		FaultSlowDisk, FaultClockStep, FaultPause, FaultPartition, FaultOneWayPartition)
	requireOneOf(v, "target", fault.Target, listTargets(fault)...)
	requireRange(v, "fraction", fault.Fraction, minPositive, 1)
	requireRange(v, "at", fault.At, 0, maxDuration)
	requireRange(v, "handover_offset", fault.HandoverOffset, -2*oneSecond, maxDuration)
	requireRange(v, "duration", fault.Duration, 0, maxDuration)
	v.require(fault.Permanent == (fault.Duration == 0), "duration", fault.Duration, "either a duration or permanent=true")
	requireRange(v, "spread", fault.Spread, 0, cmp.Or(fault.Duration, maxDuration))
	v.require(fault.Spread == 0 || !fault.IsPartition() && !fault.TargetsProcesses(), "spread", fault.Spread, "0 for partitions and processes")
	v.require(v.ServerCoreCount == 0 || fault.Target != TargetProcesses, "target", fault.Target, "another target when server_cores is set")
	if fault.Region != "" {
		requireOneOf(v, "region", fault.Region, v.Network.Regions...)
		requireOneOf(v, "target", fault.Target, TargetPeers)
	}
	if fault.TargetsCohort() {
		v.requireTopicName("topic", fault.Topic)
	}
	if fault.Kind == FaultOldDisk || fault.Kind == FaultSlowDisk {
		requireRange(v, "amount", fault.Amount, Duration(time.Millisecond), maxDuration)
	}
	v.require(fault.Kind != FaultClockStep || fault.Amount != 0, "amount", fault.Amount, "a nonzero step")
}

// listTargets returns the targets that the kind of fault supports.
func listTargets(fault *Fault) []FaultTarget {
	processTargets := []FaultTarget{TargetProcesses, TargetAuthorities}
	peerTargets := []FaultTarget{TargetPeers, TargetMembers, TargetCoordinators, TargetReplicas}
	switch {
	case fault.IsPartition():
		return []FaultTarget{TargetPeers}
	case fault.Kind == FaultPause:
		return processTargets
	case fault.Kind == FaultKill:
		return append(peerTargets, processTargets...)
	default:
		return peerTargets
	}
}
