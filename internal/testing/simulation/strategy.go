package simulation

import (
	"math/rand/v2"
	"reflect"
	"slices"
)

// Strategy is the program of the adaptive coalition.
type Strategy []Tactic

// Tactic makes a lying proposer send a validly signed proposal of its own, Delay after each Trigger.
type Tactic struct {
	Trigger Trigger
	Delay   int64
	// TimestampOffset and IssueOffset place the checkpoint and the added record relative to the present.
	TimestampOffset, IssueOffset int64
	Content                      Content
	Recipients                   Subset
	// DecisionRecipients receive the certificate, DecisionDelay after it exists.
	DecisionRecipients Subset
	DecisionDelay      int64
}

// Trigger is an event that the coalition observes without delay.
type Trigger string

// The triggers.
const (
	OnTimer       Trigger = "timer"
	OnProposal    Trigger = "proposal"
	OnSeal        Trigger = "seal"
	OnCertificate Trigger = "certificate"
)

// Content selects the record that a proposal adds.
type Content string

// The contents.
const (
	NoRecord        Content = "none"
	CommonRecord    Content = "common"
	DistinctRecords Content = "distinct"
)

// Subset selects seats.
type Subset string

// The subsets.
const (
	Nobody       Subset = "nobody"
	Everybody    Subset = "everybody"
	Proposers    Subset = "proposers"
	NonProposers Subset = "non-proposers"
	RandomHalf   Subset = "half"
)

const maxTacticCount = 4

func drawTactic(random *rand.Rand) Tactic {
	return Tactic{
		Trigger:            drawElement(random, OnTimer, OnProposal, OnSeal, OnCertificate),
		Delay:              drawElement[int64](random, 0, 0, 50, 200, 700, 1_400),
		TimestampOffset:    drawElement[int64](random, -2_500, -1_000, -200, 0, 0, 500),
		IssueOffset:        drawElement[int64](random, -10_000, 0, 1_000, 2_000, 3_000, 4_000),
		Content:            drawElement(random, NoRecord, CommonRecord, DistinctRecords),
		Recipients:         drawElement(random, Everybody, Proposers, NonProposers, RandomHalf),
		DecisionRecipients: drawElement(random, Nobody, Everybody, Proposers, NonProposers, RandomHalf),
		DecisionDelay:      drawElement[int64](random, 0, 0, 500, 2_000),
	}
}

// mutate returns a copy of s with a tactic added or removed, or with one field of a tactic redrawn.
func (s Strategy) mutate(random *rand.Rand) Strategy {
	mutated, drawn := slices.Clone(s), drawTactic(random)
	if len(s) == 0 || len(s) < maxTacticCount && random.IntN(4) == 0 {
		return append(mutated, drawn)
	}
	index := random.IntN(len(s))
	if random.IntN(8) == 0 {
		return slices.Delete(mutated, index, index+1)
	}
	tactic := reflect.ValueOf(&mutated[index]).Elem()
	fieldIndex := random.IntN(tactic.NumField())
	tactic.Field(fieldIndex).Set(reflect.ValueOf(drawn).Field(fieldIndex))
	return mutated
}
