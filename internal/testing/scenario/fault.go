package scenario

// FaultKind is what a fault does to its targets.
type FaultKind string

// The fault kinds. Those from FaultKill to FaultOldDisk stop the targets and restart them at the end.
const (
	FaultKill            FaultKind = "kill"
	FaultShutdown        FaultKind = "shutdown"
	FaultPowerLoss       FaultKind = "power_loss"
	FaultEmptyDisk       FaultKind = "empty_disk"
	FaultOldDisk         FaultKind = "old_disk"
	FaultFullDisk        FaultKind = "full_disk"
	FaultSlowDisk        FaultKind = "slow_disk"
	FaultClockStep       FaultKind = "clock_step"
	FaultPause           FaultKind = "pause"
	FaultPartition       FaultKind = "partition"
	FaultOneWayPartition FaultKind = "one_way_partition"
)

// FaultTarget is the set from which a fault selects its targets.
type FaultTarget string

// The fault targets.
const (
	// TargetPeers is all peers. For a partition it also includes the seekers and the authorities.
	TargetPeers FaultTarget = "peers"
	// TargetProcesses is the operating system processes that contain the peers.
	TargetProcesses FaultTarget = "processes"
	// TargetAuthorities is the processes of the authorities.
	TargetAuthorities FaultTarget = "authorities"
	// TargetMembers is the seats of the root cohort of Fault.Topic.
	TargetMembers FaultTarget = "members"
	// TargetCoordinators is the coordinators of the root cohort of Fault.Topic.
	TargetCoordinators FaultTarget = "coordinators"
	// TargetReplicas is the active replicas, busiest first.
	TargetReplicas FaultTarget = "replicas"
)

// Fault is one timed fault.
type Fault struct {
	// Name labels the fault in the report. It defaults to the kind and the target.
	Name     string      `json:"name"`
	Kind     FaultKind   `json:"kind"`
	Target   FaultTarget `json:"target"`
	Fraction float64     `json:"fraction"`
	// Region restricts TargetPeers to one region.
	Region string `json:"region"`
	Topic  string `json:"topic"`

	At Duration `json:"at"`
	// AtHandover postpones the fault until the first header activation after At, plus HandoverOffset.
	AtHandover     bool     `json:"at_handover"`
	HandoverOffset Duration `json:"handover_offset"`
	Duration       Duration `json:"duration"`
	// Spread delays the fault for each peer by a random time of up to this length.
	Spread Duration `json:"spread"`
	// Permanent makes the fault last until the end of the run.
	Permanent bool `json:"permanent"`

	// Amount is the backup's age for FaultOldDisk, the delay per sync for FaultSlowDisk, and the
	// step for FaultClockStep.
	Amount Duration `json:"amount"`
}

// IsPartition reports whether f affects links instead of peers.
func (f *Fault) IsPartition() bool { return f.Kind == FaultPartition || f.Kind == FaultOneWayPartition }

// TargetsProcesses reports whether f is applied with signals to whole processes.
func (f *Fault) TargetsProcesses() bool {
	return f.Target == TargetProcesses || f.Target == TargetAuthorities
}

// TargetsCohort reports whether f selects seats of a cohort.
func (f *Fault) TargetsCohort() bool {
	return f.Target == TargetMembers || f.Target == TargetCoordinators
}
