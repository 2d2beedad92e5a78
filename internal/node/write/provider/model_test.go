package provider_test

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/node/write/provider"
	"example.com/cohortnet/internal/testing/long"
)

var modelSeedCount = flag.Uint64("seeds", 8, "number of seeds of TestProviderFollowsReferenceModel")

const modelStepCount = 24

// model predicts the records of a provider from its replies alone. Each advertisement has a new, larger capacity.
type model struct {
	*harness
	random, restoreRandom *rand.Rand
	lastCapacity          uint64
	// allowed holds the last saved capacity and those of the later requests that were not refused, oldest first.
	allowed []uint64
	// isLatestDurable is set if the last element of allowed must take effect.
	isLatestDurable bool
	// isOutdated is set while the provider can hold a backup from before a change, and no later request was saved.
	isOutdated bool
	// checkedCount elements of signed are checked.
	checkedCount int
	backups      []string
}

func TestProviderFollowsReferenceModel(t *testing.T) {
	long.Require(t)
	runModel(t, *defaultProtocolVersion, *modelSeedCount, (*model).restartFromBackup)
}

func TestProviderFollowsReferenceModelUnderVersion3(t *testing.T) {
	long.Require(t)
	runModel(t, epoch.Version3, *modelSeedCount/4, (*model).restartFromBackup)
}

func TestProviderFollowsReferenceModelWithUnreportedWrites(t *testing.T) {
	long.Require(t)
	runModel(t, epoch.Version4, *modelSeedCount/2, (*model).restartAfterUnreportedWrite)
}

func runModel(t *testing.T, protocolVersion int, seedCount uint64, restoreBackup func(*model)) {
	for seed := range seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				h := newHarnessAtVersion(t, protocolVersion, limitLease)
				m := &model{harness: h, random: rand.New(rand.NewPCG(seed, 0)), restoreRandom: rand.New(rand.NewPCG(seed, 1)), allowed: []uint64{absent}, isLatestDurable: true}
				steps := []func(){m.sendRequest, m.sendRequest, m.sendRequest, m.sendRequest, m.injectFault, m.injectFault, m.restartFromCrash, func() { restoreBackup(m) }, m.requireConvergence}
				for range modelStepCount {
					steps[m.random.IntN(len(steps))]()
					m.checkSignedRecords()
					if m.random.IntN(3) == 0 {
						m.backups = append(m.backups, m.createBackup())
					}
				}
				m.requireConvergence()
			})
		})
	}
}

func (m *model) logStep(format string, values ...any) {
	m.t.Logf("%s %s", time.Now().Format(time.TimeOnly), fmt.Sprintf(format, values...))
}

func (m *model) sendRequest() {
	m.lastCapacity++
	capacity, lease := m.lastCapacity, []time.Duration{defaultLease, defaultLease, shortLease}[m.random.IntN(3)]
	var err error
	kind := m.random.IntN(4)
	switch kind {
	case 0:
		capacity, err = absent, m.withdrawTopic()
	case 1:
		err = m.updateContent(func(a *provider.Advertisement) { a.Capacity, a.Lease = capacity, lease })
		if err == nil && !slices.ContainsFunc(m.allowed, func(allowed uint64) bool { return allowed != absent }) {
			m.t.Fatal("an update has revived a withdrawn advertisement")
		}
	default:
		err = m.advertiseContent(provider.Advertisement{Capacity: capacity, Lease: lease})
	}
	m.logStep("request: kind=%d, capacity=%d, lease=%v: err=%v", kind, capacity, lease, err)
	isStored := diskFault(m.diskFault.Load()) == diskHealthy
	switch {
	case err == nil, capacity == absent && errors.Is(err, provider.ErrNotStored):
		m.allowed = append(m.allowed, capacity)
		m.checkSignedRecords()
		m.allowed, m.isLatestDurable, m.isOutdated = []uint64{capacity}, true, false
	case capacity == absent && errors.Is(err, provider.ErrNotAdvertised):
		// Without a ticket, the provider only stops renewing.
		m.allowed, m.isLatestDurable = append(m.allowed, absent), false
	case errors.Is(err, provider.ErrTopicLimit), errors.Is(err, provider.ErrNotStored), errors.Is(err, provider.ErrNotAdvertised):
	case errors.Is(err, provider.ErrNotSaved):
		// An update fails later if the advertisement proves to be withdrawn.
		m.isLatestDurable = isStored && m.isLatestDurable && (kind != 1 || !slices.Contains(m.allowed, absent))
		m.allowed = append(m.allowed, capacity)
	default:
		m.t.Fatalf("unexpected err=%v", err)
	}
}

func (m *model) injectFault() {
	kind := m.random.IntN(6)
	switch kind {
	case 0:
		m.isOffline.Store(!m.isOffline.Load())
	case 1:
		m.isDirectoryDown.Store(!m.isDirectoryDown.Load())
	case 2:
		m.isCohortDown.Store(!m.isCohortDown.Load())
	case 3:
		m.unitLimit.Store([]int32{-1, int32(epoch.CountUnits(0, defaultLease.Milliseconds()))}[m.random.IntN(2)])
	default:
		m.setDiskFault(diskFault(m.random.IntN(int(diskFaultCount))))
	}
	m.logStep("fault: kind=%d, isOffline=%t, isDirectoryDown=%t, isCohortDown=%t, unitLimit=%d, diskFault=%d",
		kind, m.isOffline.Load(), m.isDirectoryDown.Load(), m.isCohortDown.Load(), m.unitLimit.Load(), m.diskFault.Load())
	time.Sleep(time.Duration(m.random.IntN(15_000)) * time.Millisecond)
}

func (m *model) restartFromCrash() {
	m.crashProvider()
	time.Sleep([]time.Duration{0, 0, 5 * time.Second, 2 * defaultLease}[m.random.IntN(4)])
	m.startWithClockError()
}

func (m *model) startWithClockError() {
	clockError := []time.Duration{0, 0, -30 * time.Second, 30 * time.Second}[m.random.IntN(4)]
	m.logStep("start: clockError=%v", clockError)
	m.startProvider(clockError)
}

// restartFromBackup needs a settled state: the network cannot know of a pending request, or of a topic that the backup lacks.
func (m *model) restartFromBackup() {
	index := m.random.IntN(len(m.backups) + 1)
	if index == len(m.backups) || !hasRegistrationFile(m.backups[index]) {
		return
	}
	m.requireConvergence()
	// The backup can hold a request that is later than the last saved write, so that write is repeated.
	if m.lastCapacity++; m.allowed[0] == absent {
		m.requireNoError(m.withdrawTopic())
	} else {
		m.requireNoError(m.advertiseCapacity(m.lastCapacity))
		m.allowed = []uint64{m.lastCapacity}
	}
	m.checkedCount = m.countSignedRecords()
	m.logStep("restore: index=%d", index)
	m.crashProvider()
	isCopy, isLapsed := m.restoreRandom.IntN(2) == 0, m.restoreRandom.IntN(2) == 0
	if m.rollBackFiles(m.backups[index]); isCopy {
		m.restoreFiles(m.backups[index])
		m.isDirectoryDown.Store(m.restoreRandom.IntN(2) == 0)
	}
	if m.allowed[0] == absent {
		isLapsed = m.random.IntN(2) == 1
	}
	m.logStep("restore: isCopy=%t, isLapsed=%t, isDirectoryDown=%t", isCopy, isLapsed, m.isDirectoryDown.Load())
	if isLapsed {
		time.Sleep(2 * defaultLease)
		// The network then remembers only the time of the last change, so the provider publishes nothing until it is asked.
		m.allowed, m.isOutdated = []uint64{absent}, m.allowed[0] != absent
	}
	m.startWithClockError()
	if m.random.IntN(2) == 0 {
		m.sendRequest()
	}
	time.Sleep(settleTime)
}

// restartAfterUnreportedWrite saves a write that only the cohort knows of, and that can repeat any earlier content. It then restores any backup.
func (m *model) restartAfterUnreportedWrite() {
	backups := slices.DeleteFunc(slices.Clone(m.backups), func(directory string) bool { return !hasRegistrationFile(directory) })
	if len(backups) == 0 {
		return
	}
	m.requireConvergence()
	m.areReportsDown.Store(true)
	capacity := 1 + m.random.Uint64N(m.lastCapacity)
	m.requireNoError(m.advertiseCapacity(capacity))
	m.allowed, m.checkedCount = []uint64{capacity}, m.countSignedRecords()
	time.Sleep(time.Duration(m.random.IntN(2)) * defaultLease)
	m.crashProvider()
	index, isCopy := m.random.IntN(len(backups)), m.random.IntN(2) == 0
	if m.rollBackFiles(backups[index]); isCopy {
		m.restoreFiles(backups[index])
	}
	m.areReportsDown.Store(false)
	m.isDirectoryDown.Store(m.random.IntN(2) == 0)
	m.logStep("restore: capacity=%d, index=%d, isCopy=%t, isDirectoryDown=%t", capacity, index, isCopy, m.isDirectoryDown.Load())
	m.startWithClockError()
	time.Sleep(settleTime)
}

// checkSignedRecords fails if the provider has signed refused or replaced content.
func (m *model) checkSignedRecords() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, signed := range m.signed[m.checkedCount:] {
		if !slices.Contains(m.allowed, signed.Capacity()) {
			m.t.Fatalf("signed capacity=%d at %s, allowed=%v", signed.Capacity(), time.UnixMilli(signed.IssuedAt()).Format(time.TimeOnly), m.allowed)
		}
	}
	m.checkedCount = len(m.signed)
}

// requireConvergence ends all faults. The provider and the cohort must then agree on an allowed state.
func (m *model) requireConvergence() {
	m.logStep("converge: allowed=%v, isLatestDurable=%t", m.allowed, m.isLatestDurable)
	m.isOffline.Store(false)
	m.isDirectoryDown.Store(false)
	m.isCohortDown.Store(false)
	m.unitLimit.Store(0)
	m.setDiskFault(diskHealthy)
	time.Sleep(defaultLease + 5*time.Second)
	m.checkSignedRecords()
	advertisement, status, _ := m.GetRegistration(topic)
	hasDurableRequest := len(m.allowed) > 1 && m.isLatestDurable
	if m.isOutdated && !hasDurableRequest && advertisement.Capacity != absent && !status.Saved {
		m.endOutdatedRegistration()
		advertisement, _, _ = m.GetRegistration(topic)
	}
	m.isOutdated = false
	if !slices.Contains(m.allowed, advertisement.Capacity) || m.isLatestDurable && advertisement.Capacity != m.allowed[len(m.allowed)-1] {
		m.t.Fatalf("the provider has capacity=%d, allowed=%v, isLatestDurable=%t", advertisement.Capacity, m.allowed, m.isLatestDurable)
	}
	m.requireCapacity(advertisement.Capacity, 0)
	if isBound := m.isSlotBound.Load(); isBound != (advertisement.Capacity != absent) {
		m.t.Fatalf("isSlotBound=%t with capacity=%d", isBound, advertisement.Capacity)
	}
	m.allowed, m.isLatestDurable = []uint64{advertisement.Capacity}, true
}

// endOutdatedRegistration requires that the provider warns of its backup and publishes nothing, and then withdraws.
func (m *model) endOutdatedRegistration() {
	m.requireWarning("older than a change", true)
	m.requireCapacity(absent, 0)
	if !m.isSlotBound.Load() {
		m.t.Fatal("the provider has released the slot of its later change")
	}
	m.requireNoError(m.withdrawTopic())
	m.allowed, m.isLatestDurable = []uint64{absent}, true
	m.checkSignedRecords()
}

func hasRegistrationFile(directory string) bool {
	paths, _ := filepath.Glob(filepath.Join(directory, "*.registration-v2"))
	return len(paths) > 0
}
