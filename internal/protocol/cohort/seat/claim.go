package seat

import (
	"maps"
	"slices"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/cohort/lane"
)

// maxClaimCount exceeds the entries of a batch.
const maxClaimCount = 256

// claimRetention is the period, in milliseconds, in which claims reserve a record against overlapping rounds for only one voting window.
const claimRetention = 6 * votingWindow

// claim is the start of a record's position. It tells other coordinators that a batch holds a record of that
// provider and topic, of which they can have different copies.
type claim [4]byte

func newClaim(entry snapshot.Entry) claim {
	position := entry.ComputePosition()
	return claim(position[:])
}

func listClaims(batch *lane.Batch) (claims []byte) {
	for _, entry := range batch.Content.Entries {
		claimed := newClaim(entry)
		claims = append(claims, claimed[:]...)
	}
	return claims
}

// claimedState is a state that also appears to hold the records which other lanes have claimed.
type claimedState struct {
	poolState
	claims map[claim]bool
}

func (s claimedState) Find(r record.Record) (snapshot.Entry, bool) {
	if entry := (snapshot.Entry{Record: r}); len(s.claims) > 0 && s.claims[newClaim(entry)] {
		return entry, true
	}
	return s.poolState.Find(r)
}

// claimant holds the claims of one coordinator. They bind it: it gets one set per sequence, for one voting
// window, and none again if the certified batch lacks one. A compacted batch is not checked, so a liar
// can delay a record by one window per stateRetention.
type claimant struct {
	sequence     uint32
	claimedAt    int64
	claims       []claim
	isDistrusted bool
}

// registerClaims records the claims of request, if it is the first one for the next batch of its lane.
func (c *claimant) registerClaims(now int64, store *lane.Store, request *message.VoteRequest) {
	id := request.Batch.ID
	if id.Sequence == c.sequence || !store.IsNext(id) {
		return
	}
	if certified := store.FindBatch(int(id.Lane), c.sequence); certified != nil && !holdsClaims(certified, c.claims) {
		c.isDistrusted = true
	}
	*c = claimant{sequence: id.Sequence, claimedAt: now, isDistrusted: c.isDistrusted}
	for encoded := request.Claims; len(encoded) >= len(claim{}) && len(c.claims) < maxClaimCount; encoded = encoded[len(claim{}):] {
		c.claims = append(c.claims, claim(encoded))
	}
}

func holdsClaims(batch *lane.Batch, claims []claim) bool {
	isHeld := map[claim]bool{}
	for _, entry := range batch.Content.Entries {
		isHeld[newClaim(entry)] = true
	}
	return !slices.ContainsFunc(claims, func(c claim) bool { return !isHeld[c] })
}

func (c *claimant) listValidClaims(now int64) []claim {
	if c.isDistrusted || now >= c.claimedAt+votingWindow {
		return nil
	}
	return c.claims
}

// claimLog holds when each record was first claimed, for claimRetention. Liars can repeat a claim indefinitely, because a
// batch with an old record of that provider satisfies it.
type claimLog map[claim]int64

// removeRepeatedClaims logs claims, and removes those that were first made at least a voting window before now.
func (l claimLog) removeRepeatedClaims(now int64, claims map[claim]bool, requesters []*requester) {
	maps.DeleteFunc(l, func(_ claim, claimedAt int64) bool { return now >= claimedAt+claimRetention })
	for _, r := range requesters {
		for _, claimed := range r.listValidClaims(now) {
			if claimedAt, found := l[claimed]; !found {
				l[claimed] = r.claimedAt
			} else if now >= claimedAt+votingWindow {
				delete(claims, claimed)
			}
		}
	}
}
