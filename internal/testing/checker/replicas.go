package checker

import (
	"fmt"
	"maps"
	"slices"

	"example.com/cohortnet/internal/testing/history"
	"example.com/cohortnet/internal/testing/plot"
)

// Ages are rounded up to replicaAgeStep, and end at maxReplicaAge. Seekers refuse a snapshot beyond maxFreshAge. All are in milliseconds.
const replicaAgeStep, maxReplicaAge, maxFreshAge = 250, 60_000, 8_000

// ReplicaTally counts the honest replicas in the samples of one window, each weighted by one over its process's number of samples.
type ReplicaTally struct {
	// CountsByAge holds the replicas that have a snapshot, by its age in milliseconds.
	CountsByAge   map[int64]float64 `json:"ages,omitempty"`
	StartingCount float64           `json:"starting"`
	OrphanCount   float64           `json:"orphans"`
}

func (r *ReplicaTally) addAge(ageMillis int64, count float64) {
	if r.CountsByAge == nil {
		r.CountsByAge = map[int64]float64{}
	}
	r.CountsByAge[ageMillis] += count
}

func (r *ReplicaTally) merge(other *ReplicaTally) {
	for ageMillis, count := range other.CountsByAge {
		r.addAge(ageMillis, count)
	}
	r.StartingCount += other.StartingCount
	r.OrphanCount += other.OrphanCount
}

// addSamples takes those samples of one process that lie in [start, end).
func (r *ReplicaTally) addSamples(samples []*history.Resource, start, end history.Time) {
	samples = slices.DeleteFunc(slices.Clone(samples), func(sample *history.Resource) bool { return sample.Time < start || sample.Time >= end })
	for _, sample := range samples {
		weight := 1 / float64(len(samples))
		for _, replica := range sample.Replicas {
			if replica.IsStarting {
				r.StartingCount += weight
			} else {
				r.addAge((min(max(replica.AgeMillis, 0), maxReplicaAge)+replicaAgeStep-1)/replicaAgeStep*replicaAgeStep, weight)
			}
			if replica.IsOrphan {
				r.OrphanCount += weight
			}
		}
	}
}

// ReplicaFigures holds the mean numbers of honest replicas in one window, and the ages of their snapshots.
type ReplicaFigures struct {
	FreshCount    float64 `json:"fresh"`
	StaleCount    float64 `json:"stale"`
	StartingCount float64 `json:"starting"`
	// OrphanCount replicas of any state follow the members, because no parent answered.
	OrphanCount  float64 `json:"orphans"`
	AgeP50Millis float64 `json:"age_p50_ms"`
	AgeP95Millis float64 `json:"age_p95_ms"`
}

func (r *ReplicaTally) computeFigures() ReplicaFigures {
	figures, ages := ReplicaFigures{StartingCount: r.StartingCount, OrphanCount: r.OrphanCount}, slices.Sorted(maps.Keys(r.CountsByAge))
	for _, ageMillis := range ages {
		if ageMillis > maxFreshAge {
			figures.StaleCount += r.CountsByAge[ageMillis]
		} else {
			figures.FreshCount += r.CountsByAge[ageMillis]
		}
	}
	totalCount, youngerCount := figures.FreshCount+figures.StaleCount, 0.0
	for _, ageMillis := range ages {
		if youngerCount < 0.5*totalCount {
			figures.AgeP50Millis = float64(ageMillis)
		}
		if youngerCount < 0.95*totalCount {
			figures.AgeP95Millis = float64(ageMillis)
		}
		youngerCount += r.CountsByAge[ageMillis]
	}
	return figures
}

// describeOldestReplicas describes the window with the highest AgeP95Millis. It returns "" if no replica had a snapshot.
func (r *Report) describeOldestReplicas() (text string) {
	maxAgeMillis := 0.0
	for index := range r.Windows {
		if replicas := &r.Windows[index].Replicas; replicas.AgeP95Millis > maxAgeMillis {
			maxAgeMillis = replicas.AgeP95Millis
			text = fmt.Sprintf("oldest at %.0f s: p50 %.0f ms, p95 %.0f ms; %.0f fresh, %.0f stale, %.0f starting, %.0f without a parent", r.Windows[index].StartSeconds,
				replicas.AgeP50Millis, replicas.AgeP95Millis, replicas.FreshCount, replicas.StaleCount, replicas.StartingCount, replicas.OrphanCount)
		}
	}
	return text
}

func (r *Report) plotReplicas() []byte {
	return plot.RenderSVG(
		r.buildChart("Honest replicas", windowMetrics{
			"fresh":            func(w *WindowFigures) *float64 { return &w.Replicas.FreshCount },
			"stale":            func(w *WindowFigures) *float64 { return &w.Replicas.StaleCount },
			"starting":         func(w *WindowFigures) *float64 { return &w.Replicas.StartingCount },
			"without a parent": func(w *WindowFigures) *float64 { return &w.Replicas.OrphanCount },
		}),
		r.buildChart("Age of their snapshots in ms", windowMetrics{
			"p50": func(w *WindowFigures) *float64 { return &w.Replicas.AgeP50Millis },
			"p95": func(w *WindowFigures) *float64 { return &w.Replicas.AgeP95Millis },
		}),
	)
}
