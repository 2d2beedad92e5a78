package handover_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/cohort/handover"
	"example.com/cohortnet/internal/testing/fixture"
)

const (
	generationCount = 5
	epochDuration   = 300_000
	headerLifetime  = 3_600_000
	startTime       = generationCount * epochDuration
)

// chain has one cohort per generation, and the ancestry of the last one.
type chain struct {
	*fixture.Directory
	*handover.Ancestry
}

func newChain() chain {
	directory := fixture.NewDirectory()
	directory.Parameters = epoch.DefaultParameters()
	for activatesAt := int64(epochDuration); activatesAt <= startTime; activatesAt += epochDuration {
		directory.AddGeneration(activatesAt, activatesAt+headerLifetime, nil, fixture.NewPeers(1))
	}
	scope := snapshot.Scope{Parameters: &directory.Parameters, Header: directory.GetLatestHeader()}
	return chain{directory, handover.NewAncestry(scope, directory.FindHeader(generationCount-1))}
}

func (c chain) newGap(generation uint64) message.Gap {
	info := c.FindHeader(generation).Cohorts[0]
	return message.Gap{Source: epoch.CohortID{Generation: generation}, Term: info.Term, FencedAt: info.ExpiresAt + 5_000}
}

func (c chain) newImport(generation uint64, kind handover.ImportKind, gapGenerations ...uint64) *message.Handover {
	imported := message.Import{Source: epoch.CohortID{Generation: generation}}
	switch kind {
	case handover.KindSeal:
		imported.Certificate = &snapshot.Certificate{Checkpoint: snapshot.Checkpoint{Kind: snapshot.KindSeal}}
	case handover.KindCheckpoint:
		imported.Certificate = &snapshot.Certificate{}
	}
	for _, gapGeneration := range gapGenerations {
		imported.Gaps = append(imported.Gaps, c.newGap(gapGeneration))
	}
	return &message.Handover{Imports: []message.Import{imported}}
}

func (c chain) newFence(generation uint64) *message.Handover {
	return &message.Handover{Fences: []message.ImportedFence{{Term: c.newGap(generation).Term, FencedAt: startTime}}}
}

func buildInheritance(batches ...*message.Handover) (inheritance handover.Inheritance) {
	for lane, batch := range batches {
		inheritance = inheritance.Add(uint8(lane), batch)
	}
	return inheritance
}

func TestListGaps(t *testing.T) {
	c := newChain()
	for name, test := range map[string]struct {
		batches          []*message.Handover
		unfenced, fenced []uint64
	}{
		"no import":                  {nil, []uint64{4}, nil},
		"seal":                       {[]*message.Handover{c.newImport(4, handover.KindSeal)}, nil, nil},
		"seal with a gap":            {[]*message.Handover{c.newImport(4, handover.KindSeal, 3)}, []uint64{3}, nil},
		"seal of that gap":           {[]*message.Handover{c.newImport(4, handover.KindSeal, 3), c.newImport(3, handover.KindSeal)}, nil, nil},
		"worse seal reopens nothing": {[]*message.Handover{c.newImport(4, handover.KindSeal, 3), c.newImport(4, handover.KindSeal)}, nil, nil},
		"seals with disjoint gaps":   {[]*message.Handover{c.newImport(4, handover.KindSeal, 3), c.newImport(4, handover.KindSeal, 2)}, []uint64{2}, nil},
		"fence without ancestry":     {[]*message.Handover{c.newFence(4)}, []uint64{4}, nil},
		"fence with ancestry":        {[]*message.Handover{c.newFence(4), c.newImport(4, handover.KindAncestry, 3)}, []uint64{3}, []uint64{4}},
		"fence with a checkpoint":    {[]*message.Handover{c.newFence(4), c.newImport(4, handover.KindAncestry, 3), c.newImport(4, handover.KindCheckpoint)}, nil, []uint64{4}},
	} {
		var unfenced, fenced []uint64
		for _, gap := range c.ListGaps(buildInheritance(test.batches...), startTime) {
			if gap.FencedAt > startTime {
				unfenced = append(unfenced, gap.Source.Generation)
			} else {
				fenced = append(fenced, gap.Source.Generation)
			}
		}
		if !slices.Equal(unfenced, test.unfenced) || !slices.Equal(fenced, test.fenced) {
			t.Errorf("%s: unfenced=%v, fenced=%v, expected %v and %v", name, unfenced, fenced, test.unfenced, test.fenced)
		}
	}
}

func TestGapsStayClosedAndIgnoreOrderOfBatches(t *testing.T) {
	const timestamp = startTime + 1_000_000 // fenced gaps have ended
	c, random := newChain(), rand.New(rand.NewPCG(1, 1))
	for range 2_000 {
		var batches []*message.Handover
		wasClosed := false
		for range epoch.CoordinatorCount {
			generation := 2 + random.Uint64N(3)
			batch := c.newImport(generation, handover.ImportKind(random.IntN(3)), []uint64{1 + random.Uint64N(generation-1)}[:random.IntN(2)]...)
			if random.IntN(4) == 0 {
				batch = c.newFence(generation)
			}
			batches = append(batches, batch)
			isClosed := len(c.ListGaps(buildInheritance(batches...), timestamp)) == 0
			if wasClosed && !isClosed {
				t.Fatalf("batch=%+v reopened a gap", batch)
			}
			wasClosed = isClosed
		}
		var shuffled handover.Inheritance
		for _, lane := range random.Perm(len(batches)) {
			shuffled = shuffled.Add(uint8(lane), batches[lane])
		}
		if !slices.Equal(codec.Encode(shuffled), codec.Encode(buildInheritance(batches...))) {
			t.Fatal("inheritance depends on the order of batches")
		}
	}
}

func TestCheckLimits(t *testing.T) {
	c := newChain()
	seal := c.newImport(4, handover.KindSeal)
	for name, test := range map[string]struct {
		lane    uint8
		batch   *message.Handover
		isValid bool
	}{
		"import repeated in its lane":  {0, seal, false},
		"import of another lane":       {1, seal, true},
		"import repeated in its batch": {1, &message.Handover{Imports: slices.Concat(seal.Imports, seal.Imports)}, false},
		"import without a gap":         {1, c.newImport(3, handover.KindSeal), false},
		"fence repeated in its lane":   {1, c.newFence(4), false},
		"fence without a gap":          {0, c.newFence(3), false},
	} {
		if err := c.CheckLimits(buildInheritance(seal, c.newFence(4)), test.lane, test.batch); (err == nil) != test.isValid {
			t.Errorf("%s: err=%v", name, err)
		}
	}
}

func TestFlagIsInheritedOnlyWithoutCompleteSealOfSameSource(t *testing.T) {
	c := newChain()
	newMixedSeal := func(isIncomplete bool) *message.Handover {
		seal := c.newImport(4, handover.KindSeal)
		seal.Imports[0].Certificate.Incomplete = &certificate.Multisignature{}
		seal.Imports[0].IsIncomplete = isIncomplete
		return seal
	}
	// The writes that a sealed member holds expire, or are lost in a restart, and no provider replaces them.
	lateSeal := c.newImport(4, handover.KindSeal)
	lateSeal.Imports[0].Certificate.Checkpoint.Kind = snapshot.KindLateSeal
	for name, test := range map[string]struct {
		otherImport *message.Handover
		expected    bool
	}{
		"complete seal":                     {c.newImport(4, handover.KindSeal), false},
		"complete seal of another source":   {c.newImport(3, handover.KindSeal), true},
		"complete checkpoint":               {c.newImport(4, handover.KindCheckpoint), true},
		"late seal without flags":           {lateSeal, true},
		"seal that at most f seats flagged": {newMixedSeal(false), true},
	} {
		if actual := buildInheritance(test.otherImport, newMixedSeal(true)).HasIncompleteSeal(); actual != test.expected {
			t.Errorf("%s: HasIncompleteSeal=%t, expected %t", name, actual, test.expected)
		}
	}
}

// The fenced predecessor never certified, so nobody has served the gap of its own predecessor before.
func TestGapOfAnAncestorSettlesNoEarlierThanThatOfThePredecessor(t *testing.T) {
	c := newChain()
	inheritance := buildInheritance(c.newImport(4, handover.KindAncestry, 3), c.newFence(4))
	settlesAt := startTime + c.Parameters.MaxLease + 60_000
	for timestamp, expected := range map[int64]bool{startTime: false, settlesAt - 1: false, settlesAt: true, startTime + 2*headerLifetime: false} {
		if gaps := c.ListGaps(inheritance, timestamp); c.AreSettled(gaps, timestamp) != expected {
			t.Errorf("time=%d: gaps=%v, expected isSettled=%t", timestamp-startTime, gaps, expected)
		}
	}
}
