package checker

import (
	"testing"

	"example.com/cohortnet/internal/testing/history"
)

func TestReplicaFiguresSumProcessesAndAverageSamples(t *testing.T) {
	t.Parallel()
	var total, other ReplicaTally
	total.addSamples([]*history.Resource{
		{Time: 1, Replicas: []history.Replica{{IsStarting: true}, {AgeMillis: 3_100}}},
		{Time: 2, Replicas: []history.Replica{{AgeMillis: 3_000}, {AgeMillis: 3_100}}},
		{Time: 10, Replicas: []history.Replica{{AgeMillis: 50_000}}},
	}, 0, 10)
	other.addSamples([]*history.Resource{{Time: 5, Replicas: []history.Replica{{AgeMillis: 8_001, IsOrphan: true}}}}, 0, 10)
	total.merge(&other)
	expected := ReplicaFigures{FreshCount: 1.5, StaleCount: 1, StartingCount: 0.5, OrphanCount: 1, AgeP50Millis: 3_250, AgeP95Millis: 8_250}
	if actual := total.computeFigures(); actual != expected {
		t.Errorf("figures=%+v, expected %+v", actual, expected)
	}
}
