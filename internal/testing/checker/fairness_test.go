package checker

import (
	"maps"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.com/cohortnet/internal/testing/history"
)

func formatSummary(report *Report) string {
	var summary strings.Builder
	_ = report.WriteSummary(&summary)
	return summary.String()
}

// Seeds 1 to 4, 3,000 samples each; a run fails with probability at most FalseFailureProbability.
func TestFairSamplerPassesUnderChurn(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= 4; seed++ {
		m := newModel(t, seed)
		m.addChurningProviders(500)
		m.writeSamples(3000, sampleFairly)
		report := m.checkHistory(Options{})
		if report.ViolationCount != 0 || report.Fairness.TestedDrawFraction < 0.9 || report.Topics[0].ChiSquare == nil {
			t.Errorf("seed=%d:\n%s", seed, formatSummary(report))
		}
	}
}

// newRejectingSampler redraws each record that matches with the given probability.
func newRejectingSampler(probability float64, matches func(*model, *modelProvider) bool) modelSampler {
	return func(m *model, snapshot *modelSnapshot, _ int, isLive func(*modelRecord) bool) []*modelRecord {
		return snapshot.drawSample(m.random, func(record *modelRecord) bool {
			return isLive(record) && (!matches(m, record.provider) || m.random.Float64() >= probability)
		})
	}
}

// sampleInBursts keeps the mean attacker share, but concentrates attackers in some samples.
func sampleInBursts(m *model, snapshot *modelSnapshot, seeker int, isLive func(*modelRecord) bool) []*modelRecord {
	if m.random.IntN(5) == 0 {
		return newRejectingSampler(0.5, func(_ *model, p *modelProvider) bool { return !p.faulty })(m, snapshot, seeker, isLive)
	}
	return newRejectingSampler(0.19, func(_ *model, p *modelProvider) bool { return p.faulty })(m, snapshot, seeker, isLive)
}

func sampleWithSeekerSeed(_ *model, snapshot *modelSnapshot, seeker int, isLive func(*modelRecord) bool) []*modelRecord {
	return snapshot.drawSample(rand.New(rand.NewPCG(uint64(seeker), 0)), isLive)
}

// Seed 1, 3,000 samples of 500 providers.
func TestBiasedSamplerFails(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		sampler  modelSampler
		expected CheckName
	}{
		"redraws 8% of honest providers": {
			newRejectingSampler(0.08, func(_ *model, p *modelProvider) bool { return !p.faulty }), CheckAttackerShare,
		},
		"redraws 10% of one shard": {
			newRejectingSampler(0.1, func(_ *model, p *modelProvider) bool { return p.shard == 5 }), CheckPrefixShare,
		},
		"hides one provider": {
			newRejectingSampler(1, func(m *model, p *modelProvider) bool { return p == m.providers[4] }), CheckProviderUniformity,
		},
		"redraws 10% of half the providers": {
			newRejectingSampler(0.1, func(_ *model, p *modelProvider) bool { return p.key[0]%2 == 0 }), CheckProviderUniformity,
		},
		"concentrates attackers": {sampleInBursts, CheckCaptureRate},
		"reuses a seed":          {sampleWithSeekerSeed, CheckIndependence},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newModel(t, 1)
			m.addChurningProviders(500)
			m.writeSamples(3000, test.sampler)
			if report := m.checkHistory(Options{}); report.Violations[test.expected] == nil {
				t.Errorf("expected a violation of %s:\n%s", test.expected, formatSummary(report))
			}
		})
	}
}

// Attackers fill 6 of the 16 shards. Seed 1, 1,000 samples.
func TestCaptureRateWithAttackersAboveOneThird(t *testing.T) {
	t.Parallel()
	for _, isBiased := range []bool{false, true} {
		m := newModel(t, 1)
		for range 400 {
			provider := m.addProvider(false)
			provider.faulty = provider.shard < 6
			m.saveRecord(provider, -20, 600)
		}
		redrawProbability := 0.5 * float64(countIf(isBiased))
		m.writeSamples(1000, newRejectingSampler(redrawProbability, func(_ *model, p *modelProvider) bool { return !p.faulty }))
		if report := m.checkHistory(Options{}); (report.Violations[CheckCaptureRate] != nil) != isBiased {
			t.Errorf("isBiased=%t:\n%s", isBiased, formatSummary(report))
		}
	}
}

// With 20 lapsing leases in 2,000, the limit for one sweep is 21 providers and
// cannot detect a sampler that ignores shards. Seed 1, 300 samples.
func TestUnstratifiedSamplerFailsWithinLooseTolerance(t *testing.T) {
	t.Parallel()
	m := newModel(t, 1)
	for index := range 2000 {
		m.saveRecord(m.addProvider(false), -60, float64(modelLease-modelLease/2*countIf(index < 20)))
	}
	snapshot := m.takeSnapshot(1)
	for range 300 {
		var unsplit modelSnapshot
		unsplit[0] = slices.Concat(snapshot[:]...)
		m.writeLookup(snapshot.newLookup(4), unsplit.drawSample(m.random, func(*modelRecord) bool { return true })...)
	}
	report := m.checkHistory(Options{})
	if failed := slices.Collect(maps.Keys(report.Violations)); !slices.Equal(failed, []CheckName{CheckReplacementRate}) {
		t.Errorf("expected only %s:\n%s", CheckReplacementRate, formatSummary(report))
	}
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestSplitCheckEqualsSingleCheck(t *testing.T) {
	t.Parallel()
	m := newModel(t, 1)
	m.addChurningProviders(300)
	paths := []string{m.writer.Path()}
	for range 3 {
		m.startFile()
		m.writeSamples(300, sampleFairly)
		paths = append(paths, m.writer.Path())
	}
	m.writeLookup(&history.Lookup{Topic: modelTopic, Status: "unknown"})
	expected, err := Check(paths, Options{})
	requireNoError(t, err)

	truthPath := filepath.Join(t.TempDir(), "truth.jsonl.gz")
	requireNoError(t, history.ExtractGroundTruth(truthPath, paths))
	truth, err := LoadTruth([]string{truthPath}, Options{})
	requireNoError(t, err)
	var tallyPaths []string
	for _, path := range paths {
		tally, err := truth.CheckLookups([]string{path})
		requireNoError(t, err)
		requireNoError(t, tally.WriteFile(path+".tally"))
		tallyPaths = append(tallyPaths, path+".tally")
	}
	total, err := ReadTallies(tallyPaths)
	requireNoError(t, err)
	actual, err := truth.BuildReport(total)
	requireNoError(t, err)
	if formatSummary(actual) != formatSummary(expected) || actual.ViolationCount != 1 ||
		math.Abs(actual.Fairness.ChiSquare.Statistic-expected.Fairness.ChiSquare.Statistic) > 1e-6 {
		t.Errorf("split check:\n%s\nsingle check:\n%s", formatSummary(actual), formatSummary(expected))
	}

	incompleteTruth, err := LoadTruth(paths[1:], Options{})
	requireNoError(t, err)
	if _, err := incompleteTruth.BuildReport(total); err == nil {
		t.Error("BuildReport accepted a tally of another ground truth")
	}
}

func TestHypergeometricTail(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		populationCount, faultyCount, drawCount, threshold int
		expected                                           float64
	}{
		{30000, 6000, 50, 17, 0.01437},
		{10, 4, 3, 2, 40.0 / 120},
		{10, 8, 5, 3, 1},
		{10, 2, 5, 3, 0},
	} {
		actual := computeHypergeometricTail(test.populationCount, test.faultyCount, test.drawCount, test.threshold)
		if math.Abs(actual-test.expected) > 2e-5 {
			t.Errorf("%+v: probability=%v", test, actual)
		}
	}
}

func BenchmarkCheck(b *testing.B) {
	const sampleCount = 50_000
	m := newModel(b, 1)
	m.addChurningProviders(1000)
	m.writeSamples(sampleCount, sampleFairly)
	for b.Loop() {
		if report := m.checkHistory(Options{}); report.ViolationCount != 0 {
			b.Fatal(formatSummary(report))
		}
	}
	b.ReportMetric(float64(b.N)*sampleCount/b.Elapsed().Seconds(), "lookups/s")
}
