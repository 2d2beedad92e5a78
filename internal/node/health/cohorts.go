package health

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/node/read/seeker"
)

// StallTimeout is how long a cohort's lookups must fail before it counts as stalled. It exceeds a handover and a restart.
const StallTimeout = 15 * time.Second

// CohortProbe is the result of a lookup that depends on one cohort.
type CohortProbe struct {
	// Status is "complete", "partial" or "refused".
	Status string `json:"status"`
	Reason string `json:"reason,omitempty"`
	// SignerCount and RecordCount are 0 for a cohort that holds only leaves of split topics.
	SignerCount int    `json:"signer_count"`
	RecordCount uint32 `json:"record_count"`
	// CertifiedAt is the time of the snapshot in Unix milliseconds, or 0 if the lookup was refused.
	CertifiedAt int64 `json:"-"`
}

// TopicDescriber is implemented by *seeker.Seeker.
type TopicDescriber interface {
	DescribeTopic(ctx context.Context, topic record.TopicID) (*seeker.Result, error)
}

// ProbeCohort looks up topic, which is the element of ListProbeTopics at index.
func ProbeCohort(ctx context.Context, prober TopicDescriber, index int, topic record.TopicID) CohortProbe {
	result, err := prober.DescribeTopic(ctx, topic)
	return newCohortProbe(index, result, err)
}

func newCohortProbe(index int, result *seeker.Result, err error) CohortProbe {
	if err != nil {
		return CohortProbe{Status: "refused", Reason: err.Error()}
	}
	probe := CohortProbe{Status: string(result.Status), CertifiedAt: result.SnapshotTime}
	if certificate := &result.Pin.Proof.Certificate; certificate.Checkpoint.Cohort.Index == index {
		probe.SignerCount, probe.RecordCount = certificate.Multisignature.Signers.Count(), certificate.Checkpoint.RecordCount
	}
	if len(result.Faults) > 0 {
		probe.Reason = result.Faults[0].Detail
	}
	return probe
}

// CohortState is what a CohortMonitor knows of one cohort.
type CohortState struct {
	Index int `json:"index"`
	CohortProbe
	// AgeMilliseconds is the age of the latest snapshot that any probe has seen, or else the time since the first probe.
	AgeMilliseconds int64 `json:"age_ms"`
	// IsStalled is set if all probes of at least StallTimeout have failed.
	IsStalled bool `json:"stalled"`

	// failingSince is the start of the first of the latest consecutive probes that failed, or zero.
	failingSince time.Time
}

// CohortMonitor follows every cohort by lookups. Only one goroutine may call ProbeCohorts.
type CohortMonitor struct {
	states atomic.Pointer[[]CohortState]
}

// ListCohorts returns the states after the latest ProbeCohorts, by index. The caller must not change them.
func (m *CohortMonitor) ListCohorts() []CohortState {
	if states := m.states.Load(); states != nil {
		return *states
	}
	return nil
}

// ProbeCohorts looks up one topic of each cohort of layout, and every split topic. now returns the network time.
func (m *CohortMonitor) ProbeCohorts(ctx context.Context, prober TopicDescriber, layout *epoch.Layout, now func() time.Time) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	states, startedAt := make([]CohortState, layout.CohortCount), time.Now()
	copy(states, m.ListCohorts())
	for index, probe := range probeLayout(ctx, prober, layout) {
		states[index].addProbe(index, probe, startedAt, now())
	}
	m.states.Store(&states)
}

func (s *CohortState) addProbe(index int, probe CohortProbe, startedAt, networkTime time.Time) {
	if probe.CertifiedAt = max(probe.CertifiedAt, s.CertifiedAt); probe.CertifiedAt == 0 {
		probe.CertifiedAt = networkTime.UnixMilli()
	}
	if probe.Status == string(seeker.StatusComplete) {
		s.failingSince = time.Time{}
	} else if s.failingSince.IsZero() {
		s.failingSince = startedAt
	}
	s.Index, s.CohortProbe, s.AgeMilliseconds = index, probe, max(networkTime.UnixMilli()-probe.CertifiedAt, 0)
	s.IsStalled = !s.failingSince.IsZero() && startedAt.Sub(s.failingSince) >= StallTimeout
}

// DescribeStalls returns "" unless one of states is stalled.
func DescribeStalls(states []CohortState) string {
	stalled := slices.DeleteFunc(slices.Clone(states), func(s CohortState) bool { return !s.IsStalled })
	if len(stalled) == 0 {
		return ""
	}
	return fmt.Sprintf("%d of %d cohorts have given no complete result for at least %s; cohort=%d: %s",
		len(stalled), len(states), StallTimeout, stalled[0].Index, stalled[0].Reason)
}
