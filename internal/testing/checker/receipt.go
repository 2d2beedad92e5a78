package checker

import "example.com/cohortnet/internal/testing/history"

// issuer is the cohort that gave receipts for one position in one generation.
type issuer struct {
	cohort       int
	firstSavedAt history.Time
}

// issuerTable maps each position of a topic, then each generation, to its issuer.
type issuerTable [positionCount]map[uint64]issuer

// checkReceipts verifies that each receipt has a quorum, and that only one
// cohort at a time issues receipts for a (topic, prefix).
func (t *Truth) checkReceipts(violations Violations) {
	tables := map[*topic]*issuerTable{}
	for _, receipt := range t.receipts {
		owner := t.writes[receipt.Record].provider
		if 3*receipt.AckCount <= 2*receipt.CohortSize || receipt.AckCount > receipt.CohortSize {
			violations.addf(CheckReceiptQuorum, "t=%.3fs topic=%q provider=%.8x: ackCount=%d, cohortSize=%d",
				t.getOffset(receipt.Time), owner.topic.name, owner.key, receipt.AckCount, receipt.CohortSize)
		}
		if receipt.Generation != 0 && !getOrCreate(tables, owner.topic).addReceipt(receipt, owner.position) {
			violations.addf(CheckReceiptIssuer, "t=%.3fs topic=%q provider=%.8x: cohort=%d is not the only issuer of prefix=%q in generation=%d, or the prefix excludes the provider",
				t.getOffset(receipt.Time), owner.topic.name, owner.key, receipt.Cohort, receipt.Prefix, receipt.Generation)
		}
	}
	for _, receipt := range t.receipts {
		if receipt.Generation == 0 {
			continue
		}
		write := t.writes[receipt.Record]
		for generation, successor := range tables[write.provider.topic][write.provider.position] {
			if generation > receipt.Generation && successor.firstSavedAt.Add(t.getClockError()) < write.issuedAt {
				violations.addf(CheckReceiptIssuer, "t=%.3fs topic=%q prefix=%q: generation=%d saved a record issued after a receipt of generation=%d at t=%.3fs",
					t.getOffset(write.issuedAt), write.provider.topic.name, receipt.Prefix, receipt.Generation,
					generation, t.getOffset(successor.firstSavedAt))
			}
		}
	}
}

// addReceipt reports whether receipt covers position and agrees with the
// receipts of its generation that were added before.
func (table *issuerTable) addReceipt(receipt *history.Saved, position int) bool {
	first, end, err := parsePrefix(receipt.Prefix)
	if err != nil || position < first || position >= end {
		return false
	}
	for covered := first; covered < end; covered++ {
		if table[covered] == nil {
			table[covered] = map[uint64]issuer{}
		}
		known, found := table[covered][receipt.Generation]
		if found && known.cohort != receipt.Cohort {
			return false
		}
		if !found || receipt.Time < known.firstSavedAt {
			table[covered][receipt.Generation] = issuer{cohort: receipt.Cohort, firstSavedAt: receipt.Time}
		}
	}
	return true
}
