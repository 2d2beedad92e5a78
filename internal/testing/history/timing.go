package history

// Trace describes where a lookup spent its time. All durations are in microseconds.
type Trace struct {
	// Phases maps the names in Run.Phases to their durations, which add up to the time
	// from Lookup.Start to Lookup.End. It omits those that took no time.
	Phases    map[string]int64 `json:"phases_us"`
	CallCount int              `json:"call_count"`
	Pin       Requests         `json:"pin,omitzero"`
	Fetch     Requests         `json:"fetch,omitzero"`
}

// Requests describes a lookup's successful requests of one kind.
type Requests struct {
	// ReplyTime is the longest time from an accepted call to its first data.
	ReplyTime int64 `json:"reply_us"`
	// IsHedged is set if a request made further calls after its initial ones.
	IsHedged bool `json:"hedged,omitempty"`
}

// Machine is a sample of one host's counters, to be taken about every 2 s.
type Machine struct {
	Time Time `json:"time"`
	// Host is an index into Run.Hosts.
	Host int `json:"host"`
	// StartedAt is the time of the first sample in this series. Counters of different series are not comparable.
	StartedAt Time `json:"started_at"`
	MachineCounters
}

// MachineCounters are cumulative, and cover all programs on the machine.
type MachineCounters struct {
	// The first four are sums over all cores. IdleSeconds includes the waits for I/O.
	UserSeconds   float64 `json:"user_s"`
	KernelSeconds float64 `json:"kernel_s"`
	IdleSeconds   float64 `json:"idle_s"`
	StealSeconds  float64 `json:"steal_s"`
	// The pressures are the times in which some task waited for a CPU or for I/O.
	CPUPressureSeconds  float64 `json:"cpu_pressure_s"`
	DiskPressureSeconds float64 `json:"disk_pressure_s"`
	SentBytes           float64 `json:"sent_bytes"`
}

// AddScaled adds factor times other to c.
func (c *MachineCounters) AddScaled(other MachineCounters, factor float64) {
	c.UserSeconds += factor * other.UserSeconds
	c.KernelSeconds += factor * other.KernelSeconds
	c.IdleSeconds += factor * other.IdleSeconds
	c.StealSeconds += factor * other.StealSeconds
	c.CPUPressureSeconds += factor * other.CPUPressureSeconds
	c.DiskPressureSeconds += factor * other.DiskPressureSeconds
	c.SentBytes += factor * other.SentBytes
}
