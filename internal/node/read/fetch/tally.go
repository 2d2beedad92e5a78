package fetch

import (
	"net/netip"
	"slices"
	"sync"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
)

// ballot is what one server has said of its versions.
type ballot struct {
	server netip.AddrPort
	// dueAt is when the answer is overdue. It is zero once the server has answered or failed.
	dueAt time.Time
	// offered is the version of the snapshot that the server sent, if hasOffered is set.
	offered    message.VersionID
	hasOffered bool
	// listed holds all of the server's fresh versions, unless it is empty.
	listed        []message.VersionID
	servesRecords bool
}

// versionTally collects the ballots of one group of interchangeable servers during one search. It is safe for concurrent use.
type versionTally struct {
	// changed holds a value after each answer.
	changed chan struct{}

	mutex   sync.Mutex
	ballots []ballot
	// stripes holds the stripes of the servers, if stripeDepth is not 0.
	stripes     stripeTable
	stripeDepth uint8
}

func newVersionTally() *versionTally { return &versionTally{changed: make(chan struct{}, 1)} }

// updateBallot applies update to the ballot of server, which it creates if necessary.
func (t *versionTally) updateBallot(server netip.AddrPort, update func(*ballot)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	index := slices.IndexFunc(t.ballots, func(b ballot) bool { return b.server == server })
	if index < 0 {
		index, t.ballots = len(t.ballots), append(t.ballots, ballot{server: server})
	}
	update(&t.ballots[index])
	select {
	case t.changed <- struct{}{}:
	default:
	}
}

// assignStripes makes a version need holders in each stripe of depth.
func (t *versionTally) assignStripes(stripes stripeTable, depth uint8) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.stripes, t.stripeDepth = stripes, depth
}

// expectAnswer records that server has been asked, and should answer within replyTime.
func (t *versionTally) expectAnswer(server netip.AddrPort, replyTime time.Duration) {
	t.updateBallot(server, func(b *ballot) { b.dueAt = time.Now().Add(replyTime) })
}

// addList takes the answer of server to rpc.ListVersions. list is nil if the call failed.
func (t *versionTally) addList(server netip.AddrPort, list *message.VersionList) {
	t.updateBallot(server, func(b *ballot) {
		if b.dueAt = (time.Time{}); list != nil {
			b.listed, b.servesRecords = list.Versions[:min(len(list.Versions), message.MaxVersionCount)], list.ServesRecords
		}
	})
}

// addOffer takes the answer of server to rpc.Pin. response is nil if the call failed.
func (t *versionTally) addOffer(server netip.AddrPort, response *message.PinResponse) {
	t.updateBallot(server, func(b *ballot) {
		if b.dueAt = (time.Time{}); response != nil && response.Proof != nil {
			b.offered, b.hasOffered, b.servesRecords = message.ComputeVersionID(response.Proof), true, response.ServesRecords
		}
	})
}

func (t *versionTally) hasAsked(server netip.AddrPort) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.ContainsFunc(t.ballots, func(b ballot) bool { return b.server == server })
}

// versionVotes is the state of a tally for one version.
type versionVotes struct {
	// holders have offered or listed the version, and deniers have listed only others.
	holders, deniers []netip.AddrPort
	// available holds the holders that have bandwidth to spare.
	available []netip.AddrPort
	// dissent holds the other versions that servers have offered without listing theirs. isOutvoted is set if two agree.
	dissent    []message.VersionID
	isOutvoted bool
	// nextDueAt is the earliest time at which a missing answer becomes overdue, or zero.
	nextDueAt time.Time
	// stripeMargins holds the holders less the deniers of each stripe. It is empty for a topic without stripes.
	stripeMargins []int
}

// getMargin returns the holders less the deniers. It is below ballotCount unless the holders lead in every stripe, and below
// minMargin if the deniers lead in one. No single stripe makes it negative, because its voters may all lie.
func (v *versionVotes) getMargin() int {
	margin := len(v.holders) - len(v.deniers)
	for _, stripeMargin := range v.stripeMargins {
		margin = min(margin, max(minMargin+stripeMargin, 0))
	}
	return margin
}

// countStripeMargins returns versionVotes.stripeMargins. It requires t.mutex.
func (t *versionTally) countStripeMargins(votes *versionVotes) (margins []int) {
	for index := 0; t.stripeDepth > 0 && index < 1<<t.stripeDepth; index++ {
		stripe := epoch.StripePrefix{Depth: t.stripeDepth, Index: uint8(index)}
		margins = append(margins, t.stripes.countServers(votes.holders, stripe)-t.stripes.countServers(votes.deniers, stripe))
	}
	return margins
}

// findCommonVersion returns the listed version with the largest margin, or false if that is below minMargin.
// Of equal ones, it takes that which a ballot lists first.
func (t *versionTally) findCommonVersion() (common message.VersionID, isFound bool) {
	var listed []message.VersionID
	t.mutex.Lock()
	for _, b := range t.ballots {
		listed = append(listed, b.listed...)
	}
	t.mutex.Unlock()
	bestMargin := minMargin - 1
	for _, version := range listed {
		if votes := t.countVotes(version); votes.getMargin() > bestMargin {
			common, bestMargin = version, votes.getMargin()
		}
	}
	return common, bestMargin >= minMargin
}

// listBusyStripes returns Pin.busyStripes. A failed call counts as a busy answer.
func (t *versionTally) listBusyStripes() (stripes []epoch.StripePrefix) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for index := 0; t.stripeDepth > 0 && index < 1<<t.stripeDepth; index++ {
		stripe, hasAnswer, hasCapacity := epoch.StripePrefix{Depth: t.stripeDepth, Index: uint8(index)}, false, false
		for _, b := range t.ballots {
			if b.dueAt.IsZero() && t.stripes[b.server] == stripe {
				hasAnswer, hasCapacity = true, hasCapacity || b.servesRecords
			}
		}
		if hasAnswer && !hasCapacity {
			stripes = append(stripes, stripe)
		}
	}
	return stripes
}

func (t *versionTally) countVotes(version message.VersionID) (votes versionVotes) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, b := range t.ballots {
		switch {
		case b.hasOffered && b.offered == version, slices.Contains(b.listed, version):
			if votes.holders = append(votes.holders, b.server); b.servesRecords {
				votes.available = append(votes.available, b.server)
			}
		case len(b.listed) > 0:
			votes.deniers = append(votes.deniers, b.server)
		case b.hasOffered:
			votes.isOutvoted = votes.isOutvoted || slices.Contains(votes.dissent, b.offered)
			votes.dissent = append(votes.dissent, b.offered)
		case time.Now().Before(b.dueAt) && (votes.nextDueAt.IsZero() || b.dueAt.Before(votes.nextDueAt)):
			votes.nextDueAt = b.dueAt
		}
	}
	votes.stripeMargins = t.countStripeMargins(&votes)
	return votes
}
