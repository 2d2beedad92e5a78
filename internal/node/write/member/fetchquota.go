package member

import (
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/limit"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
)

// Shares are seconds of the uplink per second, and bursts are in seconds.
const (
	// All members together can use the common share.
	commonFetchShare = 0.2
	commonFetchBurst = 0.5
	// Beyond it each host keeps a reserve, which is small because a third of the members can lie.
	reservedFetchShare = 0.002
	reservedFetchBurst = 0.1
	maxFetchHostCount  = 1024
)

// fetchQuota bounds the fetch responses that take precedence over writes and lookups. The others get
// the capacity that is left over. It is safe for concurrent use.
type fetchQuota struct {
	client   *rpc.Client
	common   *limit.Keyed[struct{}]
	reserved *limit.Keyed[limit.Host]
}

func newFetchQuota(client *rpc.Client) *fetchQuota {
	return &fetchQuota{
		client:   client,
		common:   limit.NewKeyed[struct{}](commonFetchShare, commonFetchBurst, 1),
		reserved: limit.NewKeyed[limit.Host](reservedFetchShare, reservedFetchBurst, maxFetchHostCount),
	}
}

// selectClass returns the class of request. isNeeded is the result of host.Host.IsNeededBy.
func (q *fetchQuota) selectClass(sender limit.Host, request *message.FetchRequest, isNeeded bool) transport.Class {
	hasPriority := isNeeded && (q.common.GetDelay(struct{}{}) == 0 || q.reserved.GetDelay(sender) == 0)
	switch {
	case hasPriority && request.IsBulk():
		return rpc.SeatTransfer.Class
	case hasPriority:
		return rpc.SeatFetch.Class
	case request.GetCertificate && !request.IsBulk(): // a predecessor waits for this small response before it retires
		return transport.ClassRecords
	}
	return transport.ClassBackground
}

// chargeResponse bills response, which is sent in class, and reports whether the common share covered it.
func (q *fetchQuota) chargeResponse(sender limit.Host, class transport.Class, response *message.FetchResponse) (isCovered bool) {
	if bitsPerSecond := q.client.GetEgress().BitsPerSecond; class >= rpc.SeatTransfer.Class && bitsPerSecond > 0 {
		cost := float64(8*len(codec.Encode(response))) / float64(bitsPerSecond)
		isCovered = q.common.GetDelay(struct{}{}) == 0
		q.common.Charge(struct{}{}, cost)
		q.reserved.Charge(sender, cost)
	}
	return isCovered
}
