package resolver

import (
	"net/netip"
	"slices"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
)

// Candidates and referrals of a striped topic are interleaved: the stripe of each address follows from its index. See spec/stripes.md.

// referralsPerStripe addresses of each stripe replace message.MaxReferralCount if that is more.
const referralsPerStripe = 12

// GetStripeDepth returns the depth of topic's own stripes in header, or 0 if it has none.
func GetStripeDepth(header epoch.TopicReader, topic record.TopicID) uint8 {
	if stripes := header.ListStripes(topic); len(stripes) > 1 {
		return stripes[0].Depth
	}
	return 0
}

// FindStripeDepth returns the depth by which a client divides topic: that of the latest header, unless that no longer splits the topic.
// The replicas then keep their stripes until the handover.
func (r *Resolver) FindStripeDepth(topic record.TopicID) uint8 {
	view := r.GetLatestView()
	if view == nil {
		return 0
	}
	if !view.IsSplit(topic) {
		view = r.FindReadView(topic, r.now())
	}
	return GetStripeDepth(view, topic)
}

// SelectReferralDepth returns the depth at which a message interleaves the candidates of set, which can be nil. Around a handover, set
// is older than the header by which the recipient reads them. An interleaved order is also correct for every smaller depth.
func (r *Resolver) SelectReferralDepth(set *ReplicaSet) uint8 {
	if set == nil || set.Stripe.IsShared {
		return 0
	}
	return max(set.Depth, r.FindStripeDepth(set.Stripe.Topic))
}

// CountReferrals returns the most replicas that one message names for a topic whose stripes have depth.
func CountReferrals(depth uint8) int { return max(message.MaxReferralCount, referralsPerStripe<<depth) }

// SelectStripe returns the elements of interleaved that belong to stripe.
func SelectStripe(interleaved []netip.AddrPort, stripe epoch.StripePrefix) []netip.AddrPort {
	return selectStripeWithStride(interleaved, stripe, 1)
}

// selectStripeWithStride is SelectStripe for a list with stride addresses per index.
func selectStripeWithStride(interleaved []netip.AddrPort, stripe epoch.StripePrefix, stride int) []netip.AddrPort {
	if stripe.Depth == 0 {
		return interleaved
	}
	selected := make([]netip.AddrPort, 0, len(interleaved)>>stripe.Depth+stride)
	for start := stripe.GetFirstCandidate() * stride; start < len(interleaved); start += stride << stripe.Depth {
		selected = append(selected, interleaved[start:min(start+stride, len(interleaved))]...)
	}
	return selected
}

// SampleReferrals returns equally many random addresses of each stripe of candidates, interleaved. candidates has stride addresses
// per index. A stripe with fewer addresses than the first repeats them, and one with none ends the result.
func SampleReferrals(candidates []netip.AddrPort, stride int, depth uint8) (referrals []netip.AddrPort) {
	samples := make([][]netip.AddrPort, 1<<depth)
	for index := range samples {
		samples[index] = SampleAddresses(selectStripeWithStride(candidates, epoch.GetCandidateStripe(index, depth), stride), CountReferrals(depth)>>depth)
	}
	if depth == 0 {
		return samples[0]
	}
	for index := 0; index < len(samples[0])<<depth && len(samples[index%len(samples)]) > 0; index++ {
		sample := samples[index%len(samples)]
		referrals = append(referrals, sample[index>>depth%len(sample)])
	}
	return referrals
}

// MapStripes returns ReplicaSample.Stripes for interleaved addresses.
func MapStripes(interleaved []netip.AddrPort, depth uint8) map[netip.AddrPort]epoch.StripePrefix {
	if depth == 0 {
		return nil
	}
	stripes := make(map[netip.AddrPort]epoch.StripePrefix, len(interleaved))
	for index, address := range slices.Backward(interleaved) {
		stripes[address] = epoch.GetCandidateStripe(index, depth)
	}
	return stripes
}

// ParseReplicas returns the replicas of topic that sender reported. Call it after the headers of the same response are cached.
func (r *Resolver) ParseReplicas(sender netip.AddrPort, topic record.TopicID, referrals *message.Referrals) ReplicaSample {
	sample := ReplicaSample{Count: min(int(referrals.ReplicaCount), epoch.MaxReplicaPoolSize)}
	if r.GetLatestView() != nil && len(referrals.Replicas) > 0 {
		depth := r.FindStripeDepth(topic)
		reported := referrals.Replicas[:min(len(referrals.Replicas), CountReferrals(depth))]
		sample.Addresses, sample.Stripes = FilterHints(sender, reported, len(reported)), MapStripes(reported, depth)
	}
	return sample
}
