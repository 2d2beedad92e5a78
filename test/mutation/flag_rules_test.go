//go:build mutation

package mutation

import "example.com/cohortnet/internal/testing/overlay"

const registrationPath = "internal/protocol/registration"

// listFlagRules follows spec/flag.md.
func listFlagRules() []rule {
	overrideMethod := func(name, method, statements string) rule {
		return rule{name: name, edit: overrideFunction("overdue", "Tracker."+method, statements)}
	}
	replaceText := func(name, packageName, text, replacement string) rule {
		return rule{name: name, edit: overlay.ReplaceText(cohortPath+packageName, text, replacement)}
	}
	return []rule{
		overrideMethod("T1 an expired timer flags", "isOverdue", "return false"),
		overrideMethod("T2 a renewal has a shorter timer", "getRenewalStartTime", "return noDeadline"),
		replaceText("T2 a late save delays it only on schedule", "overdue", "min(changedAt, scheduledAt)", "max(changedAt, scheduledAt)"),
		overrideMethod("T3 an overdue lease stays overdue", "findOverdueIssueTime", "return 0"),
		overrideMethod("T4 a seal vouches only for its records", "isUnvouched", "return false"),

		replaceText("L1 intervals merge", "overdue", "min(merged.since, other.since)", "merged.since"),
		overrideMethod("L2 timers are backdated", "getStartTime", "return l.findArrivalAfter(getIssueTime(stored))"),
		overrideMethod("L3 a lost renewal flags", "mayBeRenewedSince", "return false"),
		overrideMethod("L3 a lost first record flags", "mayHaveLostFirstRecord", "return false"),
		replaceText("L3 the lost renewal of a deleted record flags", "overdue", "timestamp >= since+t.getMinRetention()", "false"),
		replaceText("L3 a lost write after an unvouched record flags", "overdue", "t.isUnvouched(&entry, since, timestamp)", "false"),

		overrideMethod("a stall is a loss", "recordStall", "return"),
		overrideMethod("a shed write is a loss", "RecordShedWrite", "return"),
		replaceText("a refusal is a loss", "mempool", "p.Flag.RecordLoss(now, p.congestion.refusesUntil)", ""),
		replaceText("a full pool is a loss", "mempool", "p.Flag.RecordLoss(now, now)", ""),
		overrideMethod("a restart is a loss", "recordRestart", "return"),
		overrideMethod("lost timers need the next record", "getRetryTime", "return endsAt + RetryPeriod"),
		overrideMethod("the watermark covers the timers", "ComputeWatermark", "return lane.Watermark{StartedAt: 1, HeldSince: now}"),
		replaceText("a handover is a loss", "overdue", "t.addLoss(since, t.discoveredAt)", ""),
		overrideMethod("an incomplete seal is a loss", "InheritOverdueWrites", "return"),
		overrideMethod("its loss outlasts the import", "InheritIncomplete", "return"),
		overrideMethod("a late import is a loss", "ObserveGap", "return"),
		overrideMethod("a waiver is a loss", "RecordWaiver", "return"),

		overrideMethod("S1 an open loss flags a seal", "hasLossAtSealing", "return false"),
		overrideMethod("S2 an old timer flags a seal", "isTooOldToInherit", "return false"),
		overrideMethod("S2 is stricter in version 2", "isTooOldForVersion2", "return false"),

		replaceText("W1 a waiver reaches back to the escalation", "overdue", "since <= escalatedAt", "true"),
		replaceText("W1 a waiver has a scope", "overdue", "min(escalatedAt, scheduledAt)", "escalatedAt"),
		{name: "W1 every signer needs a call", edit: overlay.ReplaceText(registrationPath, "!e.wasWaived || len(e.unacknowledged) == 0", "true")},
		{name: "W1 a provider resumes with a full pass", edit: overlay.ReplaceText(registrationPath, "if e.wasWaived {", "if e.wasWaived && e.countAcks() > 0 {")},
		replaceText("W2 a restarted member adopts waivers", "seat", "w.pool.Flag.AdoptWaiver(*waivedSince)", ""),
		replaceText("W2 a restart outlasts an extension", "overdue", "startedAt+MaxWaiverExtension+signingPeriod", "startedAt+signingPeriod"),
		replaceText("a waiver's loss includes its extension", "overdue", "w.Extension + signingPeriod", "signingPeriod"),
		replaceText("W2 a report is final", "seat", "waiver.Timestamp <= w.reportedUntil", "false"),
		{name: "W1 a waiver is verified", edit: overlay.ReplaceText(registrationPath, "signed.Verify(target.header, target.cohort) == nil", "true")},
	}
}
