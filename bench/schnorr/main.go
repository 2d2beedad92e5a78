// Command schnorr estimates what threshold Schnorr certificates would cost a cohort in place of BLS multisignatures.
// It times the curve operations of each scheme, and simulates one epoch of rounds with liars that abort.
// It implements no scheme, and the product uses none of it. See journal/threshold-schnorr.md.
package main

import (
	"fmt"
	"math/rand/v2"
	"time"
)

const (
	seatCount        = 160
	quorumSize       = 107
	liarCount        = 32
	coordinatorCount = 12
	slotDuration     = 1500 * time.Millisecond
	slotsPerEpoch    = 200
	epochCount       = 200
)

func main() {
	costs := measureCosts()
	fmt.Printf("%+v\n", costs)
	for _, strategy := range []strategy{strategySign, strategyAbortAtOnce, strategyAbortOncePerRound} {
		for _, remembersAborts := range []bool{false, true} {
			var total epochOutcome
			for seed := range uint64(epochCount) {
				total.addEpoch(rand.New(rand.NewPCG(seed, 0)), strategy, remembersAborts)
			}
			sharesPerSlot := float64(total.shareCount) / (epochCount * slotsPerEpoch * seatCount)
			computeSlotCost := func(share time.Duration) time.Duration {
				return (time.Duration(sharesPerSlot*float64(share)) + costs.SchnorrCheck + costs.KeyGeneration/slotsPerEpoch).Round(time.Microsecond)
			}
			fmt.Printf("liars=%q remembersAborts=%t: %s; per member and slot: shares=%.1f BLS=%v FROST2=%v FROST3=%v\n", strategy, remembersAborts,
				total.formatSummary(), sharesPerSlot, costs.BLSSlot, computeSlotCost(costs.FROST2Share), computeSlotCost(costs.FROST3Share))
		}
	}
}
