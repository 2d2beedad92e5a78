package follower

import (
	"cmp"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/node/discovery/resolver"
	"example.com/cohortnet/internal/node/read/fetch"
)

// The replicas of a topic form a tree of groups. A replica takes its updates from any one of parentGroupSize
// earlier replicas, and each such group serves TreeDegree times as many later ones. See journal/replica-tree.md.
const (
	// TreeDegree is the mean number of children of a parent.
	TreeDegree      = 4
	parentGroupSize = 8
	childGroupSize  = TreeDegree * parentGroupSize
	// directReplicasPerSeat bounds the replicas that fetch from the members what exceeds a bundle.
	directReplicasPerSeat = 6
	// Beyond a bundle, a parent can pass maxTreeChangeCount renewals per slot on to each child. A larger change
	// comes from the members for massChangeFactor times the direct replicas, which is about one for each member.
	maxTreeChangeCount, massChangeFactor = 600, 3
	// The members of fullShardCount shards supply as many new replicas per waveInterval.
	fullShardCount = 16
	waveInterval   = 3 * time.Second
)

// Placement is the position of a peer among the replicas of a topic. It is immutable.
type Placement struct {
	// Replicas lists the running and the starting replicas in the order of their activation. The peer has Index.
	Replicas []netip.AddrPort
	Index    int
	// Candidates continues Replicas with the peers that are activated next.
	Candidates []netip.AddrPort
	// Stripe is the position prefix whose shards all of these peers hold. The zero value is the whole topic.
	Stripe epoch.StripePrefix
	// CohortSize is the number of seats of the topic's root cohort.
	CohortSize int
	// RegionCount regions, or one if it is 0, have such a tree. Backbones holds the first BackboneCount candidates of each
	// of the others, nearest first. Only a peer with an Index below BackboneCount needs it.
	RegionCount int
	Backbones   [][]netip.AddrPort
	// NeedsCompleteSnapshot pauses the first downloads while the latest snapshot is stale or incomplete.
	NeedsCompleteSnapshot bool
}

// getStripe returns the whole topic for a nil p.
func (p *Placement) getStripe() epoch.StripePrefix { return cmp.Or(p, &Placement{}).Stripe }

// findShards returns the range of pin.Shards that overlaps the stripe. p can be nil.
func (p *Placement) findShards(pin *fetch.Pin) (first, count int) {
	for index, entry := range slices.Backward(pin.Shards) {
		if p.getStripe().OverlapsShard(entry.Prefix) {
			first, count = index, count+1
		}
	}
	return first, count
}

func (p *Placement) isDirect() bool { return p.Index < p.countDirect() }

// sharesMembers reports whether the replica fetches from the members the deltas to pin that exceed a bundle, of which it
// knows minChangeCount changes. Fewer shards have fewer members, which supply proportionally fewer replicas.
func (p *Placement) sharesMembers(pin *fetch.Pin, minChangeCount int) bool {
	_, shardCount := p.findShards(pin)
	replicaCount := p.countDirect()
	if minChangeCount > maxTreeChangeCount && shardCount > 1 {
		replicaCount *= massChangeFactor
	}
	return p.Index*fullShardCount < replicaCount*min(shardCount, fullShardCount)
}

// ListParents returns the possible parents in random order, starting with preferred if it is one. p can be nil.
func (p *Placement) ListParents(preferred netip.AddrPort) []netip.AddrPort {
	if p == nil || p.Index < p.countRoots() {
		return nil
	}
	var parents []netip.AddrPort
	if p.Index < p.countFirstLevel() {
		parents = p.listNearestRoots()
	} else {
		parents = p.Replicas[(p.Index-p.countFirstLevel())/childGroupSize*parentGroupSize:][:parentGroupSize]
	}
	parents = resolver.SampleAddresses(parents, parentGroupSize)
	if index := slices.Index(parents, preferred); index > 0 {
		parents[0], parents[index] = preferred, parents[0]
	}
	return parents
}

// IsChild also accepts the children of the adjacent groups, because indexes can shift when the candidates are redrawn.
func (p *Placement) IsChild(address netip.AddrPort) bool {
	end := p.CountCandidates()
	return p.isBackboneChild(address) || slices.Contains(p.Candidates[min(max(end-3*childGroupSize, 0), len(p.Candidates)):min(end, len(p.Candidates))], address)
}

// CountCandidates returns the length of Candidates that includes all possible children.
func (p *Placement) CountCandidates() int {
	return p.countFirstLevel() + (p.Index/parentGroupSize+2)*childGroupSize
}

// prefersMembers reports whether a replica that started elapsed ago downloads every shard from the members. They supply
// the replicas in the order of their indexes, because seekers are referred only to a prefix, and need the first ones soon.
func (p *Placement) prefersMembers(shardCount int, elapsed time.Duration) bool {
	return p.Index*fullShardCount < int(1+elapsed/waveInterval)*p.countDirect()*min(shardCount, fullShardCount)
}

// getSeedShard returns the shard that the replica downloads first, and then supplies to other new replicas.
// Here and in selectDownloadPeer, shards count from the first one of the stripe.
func (p *Placement) getSeedShard(shardCount int) int { return p.Index % shardCount }

// selectDownloadPeer returns the server for one attempt at the download of shard, as in fetch.Client.DownloadShard.
// Only its seed shard has to come from a member or a running replica, so any number of replicas start in about the same time.
func (p *Placement) selectDownloadPeer(shard, shardCount, attempt int, elapsed time.Duration) netip.AddrPort {
	const cycleLength = 4
	switch isSeed := shard == p.getSeedShard(shardCount); {
	case shard < 0 || shard >= shardCount: // The stripe has changed during the download.
		return netip.AddrPort{}
	case p.prefersMembers(shardCount, elapsed) && shardCount > 1 && attempt%cycleLength != 2:
		return netip.AddrPort{}
	case isSeed && (attempt%2 == 0) == (p.Index < 2*p.countRoots() || shardCount > 1), !isSeed && attempt%cycleLength == cycleLength-1:
		return netip.AddrPort{}
	case isSeed:
		return p.Replicas[rand.IntN(rand.IntN(p.Index+1)+1)] // Earlier replicas are likelier to run.
	case attempt%2 == 0 && shard < len(p.Replicas):
		return p.Replicas[shard+shardCount*rand.IntN((len(p.Replicas)-shard-1)/shardCount+1)]
	}
	return p.Replicas[rand.IntN(len(p.Replicas))]
}
