package ledger

import "example.com/cohortnet/internal/format/epoch"

// A sample admits no host that appeared after its freeze, so the share of the liars, which never leave, grows with its age.
const (
	// maxSampleAge is in sample periods. A sample gets that old only while the directory draws no seats.
	maxSampleAge = 3
	// expiryLead is the time, in milliseconds, before a cohort's expiry from which its successor no longer waits for a new sample.
	expiryLead = 2 * maxHeaderLead
)

func (l *Ledger) isSampleOutdated() bool {
	return l.hasPartialSample() && l.exceedsMaxAge(&l.state.Sample.Active)
}

func (l *Ledger) exceedsMaxAge(sample *epoch.RosterSample) bool {
	return l.state.Time >= sample.FrozenAt+maxSampleAge*l.Parameters().GetSamplePeriod().Milliseconds()
}

// postponeEmptySample makes the join of the next sample begin with its first host if the active one is empty too, as it is
// while the authorities are cut off. A sample that stays empty starts once it is outdated, and so gets a successor.
func (l *Ledger) postponeEmptySample() {
	if sample := l.state.Sample; l.slots.activeCount+l.slots.nextCount == 0 && l.isSampleOutdated() && !l.exceedsMaxAge(sample.Next) {
		sample.StartsAt = l.state.Time + l.getJoinDuration()
	}
}

// awaitsNewSample reports whether no seats are drawn until a later sample has started.
func (l *Ledger) awaitsNewSample() bool {
	latest := l.GetLatestHeader()
	if latest == nil || !l.isSampleOutdated() {
		return false
	}
	remaining := getEarliestExpiry(latest) - l.state.Time
	return remaining <= 0 || remaining > expiryLead || l.isRosterCollapsed(l.EstimateHostCount())
}

// needsSampleHeader reports whether a header that draws no seats must get a seed for the sample that the draws await.
func (l *Ledger) needsSampleHeader() bool {
	return l.awaitsNewSample() && l.state.Sample.Next == nil && (l.hasSettledRoster() || l.hasLostWholeSample()) && !l.state.Governance.HasUnpublishedBans
}

// hasLostWholeSample reports whether only an empty sample postpones the draws of expiring cohorts. It can refuse all remaining hosts.
func (l *Ledger) hasLostWholeSample() bool {
	return l.EstimateHostCount() == 0 && l.isExpiring(l.GetLatestHeader()) && l.hasSeedKeys() && l.state.Time >= l.state.DrawsResumeAt
}

// defersAmendment reports whether latest is a barrier that awaits the start of a sample. Its cohorts stem from the outdated one,
// and an amendment could start them. A change of the authorities does not wait.
func (l *Ledger) defersAmendment(latest *epoch.Header) bool {
	return latest.IsBarrier() && l.awaitsNewSample() && l.state.Sample.Next != nil && len(l.Replacements()) == len(latest.Replacements)
}

// getJoinDuration returns the least time, in milliseconds, from the seed of a sample to its start. Peers do not poll for one
// that follows an outage, and its outdated predecessor cannot show whether all have joined.
func (l *Ledger) getJoinDuration() int64 {
	lead := l.Parameters().GetSampleLead().Milliseconds()
	if l.isSampleOutdated() {
		return 2 * lead
	}
	return lead
}

// selectParameters returns the parameters of the header of shuffle. The header of a sample can precede
// the epoch that applies a decision, and like an amendment keeps those of the running cohorts.
func (l *Ledger) selectParameters(shuffle *pendingShuffle) *epoch.Parameters {
	if shuffle.Sample != nil && len(shuffle.Indexes) == 0 {
		return &l.GetLatestHeader().Parameters
	}
	return l.Parameters()
}
