package manifest

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"sync"
	"testing"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/testing/long"
	"example.com/cohortnet/internal/testing/overlay"
)

const (
	// distributionDelay is the time in which a manifest gets from the members through the replicas to a seeker, in milliseconds.
	distributionDelay = 1_400
	// runSlotCount slots include five replacements of every cohort.
	runSlotCount = 5 * rotationGroupCount * rotationSlotCount
	// ageStep is the resolution of the measured ages, in milliseconds.
	ageStep = 20
)

// Environment variables of TestMeasureManifestAges.
const (
	runCountVariable = "MANIFEST_RUN_COUNT"
	seedVariable     = "MANIFEST_FIRST_SEED"
	strategyVariable = "MANIFEST_LIAR_STRATEGY"
	versionVariable  = "MANIFEST_PROTOCOL_VERSION"
)

// listSignatureStubs removes the signatures, which would take 10 CPU-seconds per slot. largeTopic charges their time.
// The path of a report is checked only once it is proposed.
func listSignatureStubs() []overlay.Edit {
	const certificatePath, manifestPath = "internal/format/certificate", "internal/protocol/cohort/manifest"
	return []overlay.Edit{
		overlay.PrependStatements(certificatePath, "PrivateKey.Sign", "return Signature{}"),
		overlay.PrependStatements(certificatePath, "AggregateKeys", "return keys[0], nil"),
		overlay.PrependStatements(certificatePath, "SumSignatures", "return signatures[0]"),
		overlay.PrependStatements(certificatePath, "Verify", "return nil"),
		overlay.PrependStatements(certificatePath, "VerifyAggregate", "return nil"),
		overlay.PrependStatements(certificatePath, "Collector.Add", "c.signers.Add(seat); return"),
		overlay.PrependStatements(manifestPath, "signMessage", "m.Cohort, m.Sender = s.ID, s.SeatIndex; return &message.HostRequest{Manifest: &m}"),
		overlay.PrependStatements(manifestPath, "reportPool.addReport", "if p.isImprovement(report) { p.keepReport(*report) }; return nil"),
		overlay.PrependStatements(manifestPath, "verifySender", "return nil"),
	}
}

// Manifests of up to 256 shards are stale at a seeker less than 0.01% of the time, while every cohort is replaced
// every 5 minutes and has 20% silent liars. The runs are deterministic. journal/compact-reports.md has longer ones.
func TestLargeManifestsAreRarelyStale(t *testing.T) {
	long.Require(t)
	overlayPath, err := overlay.Write(t.Context(), t.TempDir(), listSignatureStubs())
	if err != nil {
		t.Fatal(err)
	}
	command := exec.CommandContext(t.Context(), "go", "test", "-overlay", overlayPath, "-vet=off", "-count=1", "-timeout=0", "-v", "-run=^TestMeasureManifestAges$", ".")
	command.Env = append(os.Environ(), runCountVariable+"="+cmp.Or(os.Getenv(runCountVariable), "2"))
	output, err := command.CombinedOutput()
	if t.Logf("%s", output); err != nil {
		t.Error(err)
	}
}

func TestMeasureManifestAges(t *testing.T) {
	runCount, _ := strconv.Atoi(os.Getenv(runCountVariable))
	if runCount == 0 {
		t.Skip("TestLargeManifestsAreRarelyStale runs it without signatures")
	}
	firstSeed, _ := strconv.Atoi(os.Getenv(seedVariable))
	version, _ := strconv.Atoi(os.Getenv(versionVariable))
	strategy := cmp.Or(liarStrategy(os.Getenv(strategyVariable)), strategySilent)
	for _, size := range []topicSize{{64, 64}, {130, 72}, {256, 86}} {
		t.Run(fmt.Sprint("shardCount=", size.shardCount), func(t *testing.T) {
			ages := &ageHistogram{}
			var runs sync.WaitGroup
			for seed := firstSeed; seed < firstSeed+runCount; seed++ {
				runs.Go(func() { ages.addRun(newLargeTopic(t, size, strategy, version, uint64(seed))) })
			}
			runs.Wait()
			const maxStaleFraction = 0.0001
			staleFraction := ages.computeFractionAbove(epoch.MaxSnapshotAge - distributionDelay)
			t.Logf("slotCount=%d, stale at a seeker: %.4f%%, at a member: %.4f%%; age at a member: p50=%d, p99=%d, p99.99=%d, max=%d ms; proposalsPerSlot=%.2f, proposalLength=%d",
				runCount*runSlotCount, 100*staleFraction, 100*ages.computeFractionAbove(epoch.MaxSnapshotAge), ages.findQuantile(0.5), ages.findQuantile(0.99),
				ages.findQuantile(0.9999), ages.findQuantile(1), float64(ages.proposalCount)/float64(runCount*runSlotCount), ages.proposalLengths/ages.proposalCount)
			if staleFraction >= maxStaleFraction {
				t.Errorf("staleFraction=%g, expected less than %g", staleFraction, maxStaleFraction)
			}
		})
	}
}

// ageHistogram counts the ages of the oldest shard of the served manifest, once per ageStep.
type ageHistogram struct {
	mutex                                       sync.Mutex
	counts                                      [2*epoch.MaxSnapshotAge/ageStep + 1]int
	sampleCount, proposalCount, proposalLengths int
}

func (h *ageHistogram) addRun(n *largeTopic) {
	const warmUpSlotCount = 5
	var ages []int64
	for slot := range warmUpSlotCount + runSlotCount {
		n.runSlot()
		for range slotInterval / ageStep {
			if n.runUntil(n.now + ageStep); slot >= warmUpSlotCount {
				ages = append(ages, n.now-n.oldestTimestamp)
			}
		}
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, age := range ages {
		h.counts[min(int(age/ageStep), len(h.counts)-1)]++
	}
	h.sampleCount, h.proposalCount, h.proposalLengths = h.sampleCount+len(ages), h.proposalCount+n.proposalCount, h.proposalLengths+n.proposalLengths
}

func (h *ageHistogram) computeFractionAbove(age int) float64 {
	count := 0
	for _, bucket := range h.counts[age/ageStep+1:] {
		count += bucket
	}
	return float64(count) / float64(h.sampleCount)
}

func (h *ageHistogram) findQuantile(quantile float64) (age int) {
	for h.computeFractionAbove(age) > 1-quantile {
		age += ageStep
	}
	return age
}
