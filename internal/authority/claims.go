package authority

import (
	"fmt"
	"net/netip"
	"sync"
	"time"

	"example.com/cohortnet/internal/authority/ledger"
	"example.com/cohortnet/internal/authority/rules"
	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/limit"
	"example.com/cohortnet/internal/network/rpc"
)

const (
	maxQueuedClaimCount = 1 << 15
	// secondaryDelay lets the f+1 primary authorities admit a key before the others verify its proof too.
	secondaryDelay = 1500 * time.Millisecond
	// revoteDelay is the least time between two votes on the same key and topic.
	revoteDelay = 3 * time.Second
	// A subnet causes at most claimsPerKey * MaxKeysPerSubnet votes per claimWindow. The ledger's caps
	// do not bound claims that are sent to too few authorities to be granted. Admitted keys have
	// a budget of their own, which a lower cap does not reduce.
	claimWindow  = time.Minute
	claimsPerKey = 4
	// Reports of changes have a third budget, and are queued only behind fewer claims than this, so they delay no ticket.
	maxChangeBacklog = rules.MaxClaimCount / 2
)

type claimID struct {
	key          record.PublicKey
	topic        record.TopicID
	isRelease    bool
	isDated      bool
	offersSeat   bool
	hasLongLease bool
}

func getClaimID(claim *ledger.Claim) claimID {
	id := claimID{key: claim.Key, isRelease: claim.IsRelease(), isDated: claim.WithdrawnAt != 0, offersSeat: claim.SeatKey != nil, hasLongLease: claim.HasLongLease}
	if claim.Topic != nil {
		id.topic = *claim.Topic
	}
	return id
}

type queuedClaim struct {
	claim *ledger.Claim
	// possessionProof is nil unless the claim has a seat key that is not yet in the ledger.
	possessionProof *certificate.Signature
	isPrimary       bool
	// subnetKeyCount is the number of admitted keys in the subnet of an admitted key.
	subnetKeyCount int
	isAdmitted     bool
}

type budgetID struct {
	subnet               netip.Prefix
	isAdmitted, isChange bool
}

// claimQueue holds the claims on which the authority has yet to vote.
type claimQueue struct {
	maxCountPerSubnet int
	// subnetLimiter holds one token per claimWindow. A claim costs 1/getMaxCount.
	subnetLimiter *limit.Keyed[budgetID]
	revoteLimiter *limit.Keyed[claimID]
	// primary and secondary hold the claims with unverified proofs. isQueued bounds their lengths.
	primary, secondary chan queuedClaim

	mutex    sync.Mutex
	verified []*ledger.Claim
	isQueued map[claimID]bool
	releases map[slotID]recentRelease
}

func newClaimQueue(parameters *epoch.Parameters) *claimQueue {
	return &claimQueue{
		maxCountPerSubnet: claimsPerKey * parameters.MaxKeysPerSubnet,
		primary:           make(chan queuedClaim, maxQueuedClaimCount),
		secondary:         make(chan queuedClaim, maxQueuedClaimCount),
		isQueued:          make(map[claimID]bool),
		releases:          make(map[slotID]recentRelease),
		revoteLimiter:     limit.NewKeyed[claimID](1/revoteDelay.Seconds(), 1, maxQueuedClaimCount),
		subnetLimiter:     limit.NewKeyed[budgetID](1/claimWindow.Seconds(), 1, maxQueuedClaimCount),
	}
}

// getMaxCount returns the claims per claimWindow of the budget that queued uses, if subnets have a cap. It requires q.mutex.
func (q *claimQueue) getMaxCount(queued *queuedClaim) int {
	if queued.isAdmitted {
		return max(q.maxCountPerSubnet, claimsPerKey*max(queued.subnetKeyCount, epoch.DefaultMaxKeysPerSubnet))
	}
	return q.maxCountPerSubnet
}

// addClaim queues a claim unless it is a repetition, or a change that must wait.
func (q *claimQueue) addClaim(queued queuedClaim) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	id, subnet, maxCount := getClaimID(queued.claim), rules.GetSubnet(queued.claim.Address), q.getMaxCount(&queued)
	isChange := queued.claim.IsChange()
	switch {
	case isChange && len(q.verified) >= maxChangeBacklog, q.isQueued[id] || !q.revoteLimiter.Allow(id, 1):
		return nil
	case len(q.isQueued) >= maxQueuedClaimCount:
		return fmt.Errorf("%w: queuedClaimCount=%d", rpc.ErrOverloaded, len(q.isQueued))
	case q.maxCountPerSubnet > 0 && !subnet.Addr().IsUnspecified() && !q.subnetLimiter.Allow(budgetID{subnet, queued.isAdmitted, isChange}, 1/float64(maxCount)):
		return fmt.Errorf("%w: subnet=%s made %d claims within %s", rpc.ErrOverloaded, subnet, maxCount, claimWindow)
	}
	q.isQueued[id] = true
	switch {
	case queued.possessionProof == nil:
		q.verified = append(q.verified, queued.claim)
	case queued.isPrimary:
		q.primary <- queued
	default:
		time.AfterFunc(secondaryDelay, func() { q.secondary <- queued })
	}
	return nil
}

// finishVerification queues the vote for claim, or drops claim.
func (q *claimQueue) finishVerification(claim *ledger.Claim, needsVote bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if needsVote {
		q.verified = append(q.verified, claim)
	} else {
		delete(q.isQueued, getClaimID(claim))
	}
}

// takeClaims removes one batch of claims that still need votes. If the batch is lost, the peers ask again.
func (q *claimQueue) takeClaims(l *ledger.Ledger) (claims []ledger.Claim) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.maxCountPerSubnet = claimsPerKey * l.Parameters().MaxKeysPerSubnet
	q.queueRebindings(l)
	for weight := 0; len(q.verified) > 0 && weight < rules.MaxClaimCount; {
		claim := q.verified[0]
		q.verified = q.verified[1:]
		delete(q.isQueued, getClaimID(claim))
		if l.NeedsVotes(claim) {
			claims = append(claims, *claim)
			weight += 1 + len(claim.Issuers) // keeps the batch below rules.MaxTransactionLength
		}
	}
	return claims
}
