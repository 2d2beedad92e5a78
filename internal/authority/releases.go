package authority

import (
	"example.com/cohortnet/internal/authority/ledger"
	"example.com/cohortnet/internal/authority/rules"
	"example.com/cohortnet/internal/format/record"
)

// The votes for a release have committed or lapsed once the ledger has advanced by both of these.
const (
	releaseRetention  = 2 * rules.VoteLifetime
	releaseBlockCount = 16
)

type slotID struct {
	key   record.PublicKey
	topic record.TopicID
}

// recentRelease is a release of a slot that can still commit.
type recentRelease struct {
	// time and height are those of the ledger at the latest request for the slot.
	time, height int64
	// isSuperseded reports that the key has since asked for the slot's ticket again.
	isSuperseded bool
}

// recordTicketRequest notes whether claim supersedes a release. An authority answers a request for a bound slot
// from the committed ledger, so nothing else would bind the slot again after a release that commits late.
func (q *claimQueue) recordTicketRequest(l *ledger.Ledger, claim *ledger.Claim) {
	if claim.Topic == nil || claim.IsChange() {
		return
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	id := slotID{claim.Key, *claim.Topic}
	if _, isRecent := q.releases[id]; isRecent || claim.IsRelease() && len(q.releases) < maxQueuedClaimCount && l.HoldsTicket(id.key, id.topic) {
		q.releases[id] = recentRelease{time: l.Time(), height: l.Height(), isSuperseded: !claim.IsRelease()}
	}
}

// queueRebindings queues the claims that undo the superseded releases that have committed. It requires q.mutex.
func (q *claimQueue) queueRebindings(l *ledger.Ledger) {
	for id, release := range q.releases {
		if l.Time() > release.time+releaseRetention && l.Height() > release.height+releaseBlockCount {
			delete(q.releases, id)
		} else if release.isSuperseded {
			if claim := l.BuildRebinding(id.key, id.topic); claim != nil && q.revoteLimiter.Allow(getClaimID(claim), 1) {
				q.verified = append(q.verified, claim)
			}
		}
	}
}
