package resolver

import (
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/format/epoch"
)

// addSampledHeader gives r the next header, with the sample that has number and is frozen now.
func (f *fixture) addSampledHeader(r *Resolver, number uint32) {
	signed := *f.publishEpoch()
	signed.Header.Parameters, signed.Header.Sample = f.genesis.Parameters, &epoch.RosterSample{Number: number, FrozenAt: time.Now().UnixMilli()}
	signed.Signatures = []epoch.AuthoritySignature{epoch.SignAsAuthority(0, f.key, signed.Header.ComputeDigest())}
	_, err := r.AddHeader(&signed)
	f.check(err)
}

func TestPollsAreFrequentOnlyWhileASampleIsDue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		r, parameters := New(f.newConfig("")), &f.genesis.Parameters
		f.addSampledHeader(r, 1)
		for index, step := range []struct {
			delay      time.Duration
			isFrequent bool
		}{{0, false}, {parameters.GetSamplePeriod(), true}, {parameters.GetSampleLead(), true}, {time.Second, false}} {
			time.Sleep(step.delay)
			if interval := r.getSamplePollInterval(time.Now()); interval <= seatedPollInterval != step.isFrequent {
				t.Errorf("step=%d: interval=%v, expected isFrequent=%t", index, interval, step.isFrequent)
			}
		}
	})
}

func TestPeerWithoutARoleSavesOncePerSample(t *testing.T) {
	f, directory := newFixture(t), t.TempDir()
	r := New(f.newConfig(directory))
	for index, step := range []struct {
		sampleNumber       uint32
		isSeated           bool
		expectedGeneration uint64
	}{{1, false, 1}, {1, false, 1}, {2, false, 3}, {2, true, 4}} {
		f.addSampledHeader(r, step.sampleNumber)
		r.SetSeated(step.isSeated)
		r.saveCacheIfDue()
		if generation := New(f.newConfig(directory)).GetLatestGeneration(); generation != step.expectedGeneration {
			t.Errorf("step=%d: stored generation=%d, expected %d", index, generation, step.expectedGeneration)
		}
	}
}
