package checker

import (
	"reflect"
	"testing"

	"example.com/cohortnet/internal/testing/history"
)

func TestPopulationEqualsEvaluationOfEveryProvider(t *testing.T) {
	t.Parallel()
	m := newModel(t, 1)
	m.addChurningProviders(100)
	drawSecond := func() float64 { return m.random.Float64()*modelDuration - 40 }
	for index, provider := range m.providers {
		key := provider.key[32:]
		m.writer.Write(history.Event{Intent: &history.Intent{Time: getModelTime(drawSecond()), Topic: modelTopic, PublicKey: key, Advertises: true}})
		start := drawSecond()
		m.writer.Write(history.Event{Outage: &history.Outage{PublicKey: key, Start: getModelTime(start), End: getModelTime(start + float64(index%20))}})
		if index%3 == 0 { // a short lease, saved late
			m.saveRecord(provider, drawSecond(), float64(index%30), func(receipt *history.Saved) { receipt.Time += history.Time(index) * 1e5 })
		}
	}
	truth, err := LoadTruth([]string{m.writer.Path()}, Options{})
	requireNoError(t, err)
	topic := truth.getTopic(modelTopic)
	for first := -60; first < modelDuration+modelLease; first++ {
		for _, length := range []int{0, 1, 8, 20} {
			interval := Interval{first, first + length}
			visibleAt, returnedAt := truth.getIntervalBounds(interval)
			expected := newPopulation(len(topic.providers))
			for _, provider := range topic.providers {
				expected.addProvider(provider, provider.getLiveness(visibleAt, returnedAt), provider.isRunning(visibleAt, returnedAt))
			}
			if actual := truth.getPopulation(topic, interval); !reflect.DeepEqual(*actual, expected) {
				t.Fatalf("interval=%v: population=%+v, expected %+v", interval, *actual, expected)
			}
		}
	}
}
