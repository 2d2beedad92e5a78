package health

import (
	"context"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
	"example.com/cohortnet/internal/node/discovery/resolver"
)

const (
	// A check asks queriedMemberCount members for a suspect cohort, and waits for awaitedReplyCount of them.
	// With 20% liars, 6% of the checks hear only from liars or wait for queryTimeout.
	queriedMemberCount = 5
	awaitedReplyCount  = 3
	queryTimeout       = refreshTimeout + 500*time.Millisecond
)

// ServeSuspects shares the checks that monitor runs with checker among the peers that cannot afford their own.
func ServeSuspects(mux *rpc.Mux, monitor *Monitor, checker *Checker) {
	rpc.GetSuspectCohort.Handle(mux, func(ctx context.Context, _ netip.AddrPort, _ *rpc.Empty) (*message.SuspectCohort, error) {
		// Only peers without a seat ask, so no check starts another.
		if !checker.HasSeat() {
			return nil, fmt.Errorf("%w: peer has no seat", rpc.ErrUnavailable)
		}
		ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
		defer cancel()
		_ = monitor.Check(ctx) // A lookup that is still running is as suspect as a failed one.
		for index := range checker.unconfirmedCohorts.Range {
			return &message.SuspectCohort{Index: new(uint16(index.(int)))}, nil
		}
		return &message.SuspectCohort{}, nil
	})
}

// querySuspects calls handleSuspect once for each cohort of header that a member names, or whose member
// fails to answer. All the members that a peer knows can belong to the cohort that has failed.
func (p *Checker) querySuspects(ctx context.Context, header *epoch.Header, handleSuspect func(index int)) {
	ctx, cancel := context.WithTimeout(transport.WithCallOptions(ctx, transport.CallOptions{SmallResponse: true}), queryTimeout)
	defer cancel()
	members := resolver.SampleAddresses(p.Resolver.SamplePeers(), queriedMemberCount)
	isHandled := make([]bool, len(header.Cohorts))
	replyCount := 0
	rpc.GetSuspectCohort.CallEach(ctx, p.Client, members, &rpc.Empty{}, func(memberIndex int, suspect *message.SuspectCohort, err error) {
		for index := range header.Cohorts {
			isNamed := err == nil && suspect.Index != nil && int(*suspect.Index) == index
			isSilent := err != nil && replyCount < awaitedReplyCount &&
				slices.Contains(p.Resolver.SampleKnownMembers(header.GetCohortID(index), math.MaxInt), members[memberIndex])
			if (isNamed || isSilent) && !isHandled[index] {
				isHandled[index] = true
				handleSuspect(index)
			}
		}
		if err == nil {
			replyCount++
		}
		if replyCount == awaitedReplyCount {
			cancel()
		}
	})
}
