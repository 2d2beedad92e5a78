package server

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node/discovery/resolver"
)

const (
	// settlingDelay is how long a replica holds a version before it offers it. By then nearly all
	// other replicas hold it too, so a seeker can fetch the same ranks from any of them.
	settlingDelay = 600 * time.Millisecond
	// propagationDelay is the same for a member of a topic with replicas, which first have to poll.
	propagationDelay = 1200 * time.Millisecond
	// loadedTreeDelay is added to both in a tree that is deep or carries large updates. A seeker that pins a version
	// which the last replicas lack has to sweep the members of all shards.
	loadedTreeDelay = 1200 * time.Millisecond
)

var errNoHeader = fmt.Errorf("%w: no header", rpc.ErrUnavailable)

func (s *Service) handlePin(ctx context.Context, client netip.AddrPort, request *message.PinRequest) (*message.PinResponse, error) {
	view := s.inspectTopic(request.Topic, newClaim(ctx, client, int(request.ReplicaCount)))
	if view.header == nil {
		return nil, errNoHeader
	}
	s.inspectReplicas(request.Topic, &view, 0)
	if s.isUndecodable(view.proof, request) {
		return nil, resolver.ErrEarlierRelease
	}
	if requested := s.findRequestedProof(request); requested != nil {
		view.proof, view.isFromSeat = requested, false
	}
	response := &message.PinResponse{Proof: view.proof, Capacity: view.describeCapacity()}
	isOmitted := view.proof != nil && isRedundant(view.proof, request, s.fetcher.Now())
	switch {
	case view.proof == nil:
	case isOmitted:
		response.Proof = nil
	case view.isOverloaded(), view.isFromSeat && !response.ServesRecords && view.hasManyReplicas() && view.holdsRecords() && request.ReplicaCount == 0:
		// The keys of a first snapshot are a third of a lookup's bytes, so a busy member leaves them to the replicas.
		s.overloadCount.Add(1)
		response.Proof, response.IsOverloaded = nil, true
	case view.isFromSeat && len(view.replicas) > 0:
		minAge := propagationDelay
		if !view.holdsRecords() && view.claimedCount > view.list.reserveCount {
			minAge += loadedTreeDelay
		}
		response.Proof = s.demand.selectSettledProof(request.Topic, view.proof, minAge, time.Now(), s.fetcher.Now())
	}
	response.Proof = view.trimProof(response.Proof, s.fetcher.Now())
	headers := s.attachHeaders(request, response, view.computeSpillProbability() > 0)
	s.attachKeys(request, response)
	s.attachReferrals(&view, request, response, headers)
	if isOmitted { // Otherwise a busy replica would be indistinguishable from one that is starting.
		response.ServesRecords = view.holdsRecords()
	}
	s.servedAt.Store(s.fetcher.Now())
	s.startPrefetch()
	return response, nil
}

// findRequestedProof returns the replica's snapshot for message.PinRequest.RequestVersion, or nil.
func (s *Service) findRequestedProof(request *message.PinRequest) *snapshot.IndexProof {
	id, isRequested := request.GetRequestedVersion()
	if replica := s.getFollower(request.Topic); isRequested && replica != nil {
		if version := replica.FindCompleteVersion(id); version != nil {
			return version.Pin.Proof
		}
	}
	return nil
}

func (s *Service) handleListVersions(ctx context.Context, client netip.AddrPort, probe *message.ServerProbe) (*message.VersionList, error) {
	capacity, err := s.handleProbe(ctx, client, probe)
	if err != nil {
		return nil, err
	}
	list := &message.VersionList{Capacity: *capacity}
	if replica := s.getFollower(probe.Topic); replica != nil {
		list.Versions = replica.ListVersionIDs()
	}
	return list, nil
}

// isUndecodable reports whether proof, which can be nil, has a format that the release of the client lacks.
func (s *Service) isUndecodable(proof *snapshot.IndexProof, request *message.PinRequest) bool {
	return proof != nil && proof.Certificate.Checkpoint.IsVersion4 && s.config.Resolver.IsEarlierRelease(request.Padding)
}

// isRedundant reports whether proof is not complete, and the client holds one that is as new or still fresh.
func isRedundant(proof *snapshot.IndexProof, request *message.PinRequest, now int64) bool {
	return request.KnownTimestamp >= min(proof.Certificate.Checkpoint.Timestamp, now-epoch.MaxSnapshotAge) && !proof.IsComplete(now)
}

func (s *Service) handlePoll(ctx context.Context, client netip.AddrPort, request *message.PinRequest) (*message.PinResponse, error) {
	if err := s.classifyFollower(ctx, client, request.Topic); err != nil {
		return nil, err
	}
	response := &message.PinResponse{}
	if proof, isHeld := s.config.Member.GetIndexProof(request.Topic); isHeld && !request.IsKnown(proof) {
		response.Proof = proof
	}
	if s.isUndecodable(response.Proof, request) {
		return nil, resolver.ErrEarlierRelease
	}
	s.completePoll(request, response)
	return response, nil
}

// completePoll adds what verifies the proof of response, and the latest header, which names the
// cohorts that a follower will need next.
func (s *Service) completePoll(request *message.PinRequest, response *message.PinResponse) {
	s.attachHeaders(request, response, false)
	s.attachKeys(request, response)
	if latest := s.config.Resolver.GetLatestView(); len(response.Headers) == 0 && latest != nil && latest.Generation > request.KnownGeneration {
		encoder := s.config.Resolver.NewHeaderEncoder(request.Padding, &request.Topic)
		response.Headers = append(response.Headers, encoder.Encode(latest))
	}
}

// findBestProof returns the best snapshot of the peer's replica or seat, or nil.
func (s *Service) findBestProof(topic record.TopicID, now int64) (proof *snapshot.IndexProof, isFromSeat bool) {
	if replica := s.getFollower(topic); replica != nil {
		minAge := settlingDelay
		if s.sendsLargeUpdates() {
			minAge += loadedTreeDelay
		}
		if version := replica.GetSettledVersion(minAge); version != nil {
			proof = version.Pin.Proof
		}
	}
	if proof != nil && proof.IsComplete(now+epoch.ClockAllowance) {
		return proof, false
	}
	if own, isHeld := s.config.Member.GetIndexProof(topic); isHeld && (proof == nil || s.fetcher.CompareProofs(own, proof, now) > 0) {
		return own, true
	}
	return proof, false
}

// attachHeaders adds a header for each root cohort of the topic that the client does not know: the one
// of the proof, and any later one. Other cohorts' rotations therefore cost the client nothing.
// If isBusy, it omits a header that is only announced, because all clients lack that at the same moment.
// It returns the views of the added headers.
func (s *Service) attachHeaders(request *message.PinRequest, response *message.PinResponse, isBusy bool) (headers []*epoch.HeaderView) {
	knownGeneration, encoder := request.KnownGeneration, s.config.Resolver.NewHeaderEncoder(request.Padding, &request.Topic)
	if response.Proof != nil {
		id := response.Proof.Certificate.Checkpoint.Cohort
		knownGeneration = max(knownGeneration, id.Generation)
		if view, _ := s.config.Resolver.FindListingView(id, s.fetcher.Now()); view != nil && (request.FindCohort(id) == nil || encoder.LacksStripes(view)) {
			headers = append(headers, view)
		}
	}
	for _, view := range s.config.Resolver.ListTopicHeaders(request.Topic) {
		isDeferred := isBusy && view.ActivatesAt > s.fetcher.Now()
		if !isDeferred && view.FindRootCohort(request.Topic).Generation > knownGeneration {
			headers = append(headers, view)
		}
	}
	// Referrals are interleaved by the stripes of the latest header.
	if latest := s.config.Resolver.GetLatestView(); latest != nil && !slices.Contains(headers, latest) && s.hasOtherStripes(latest, request.Topic, request.KnownGeneration) {
		headers = append(headers, latest)
	}
	for _, view := range headers {
		response.Headers = append(response.Headers, encoder.Encode(view))
	}
	return headers
}

// attachKeys adds the keys of the proof's absent signers that the client lacks. An incomplete snapshot
// can need most of the cohort's keys, so its readers fetch the descriptor instead.
func (s *Service) attachKeys(request *message.PinRequest, response *message.PinResponse) {
	if response.Proof == nil || response.Proof.Certificate.Incomplete != nil {
		return
	}
	id, signers := response.Proof.Certificate.Checkpoint.Cohort, response.Proof.Certificate.Multisignature.Signers
	cohort, known := s.config.Resolver.FindCachedCohort(id), cmp.Or(request.FindCohort(id), &message.KnownCohort{})
	if cohort == nil {
		response.Proof = nil
		return
	}
	keys := &response.Keys
	keys.Hints = cohort.Keys.BuildHints(signers, known.Keys, len(cohort.Members))
	for seat := range cohort.Members {
		if !known.HasDescriptor && !signers.Contains(seat) && !known.Keys.Contains(seat) {
			keys.Seats = append(keys.Seats, uint32(seat))
		}
	}
	if len(keys.Seats) > 0 {
		keys.Proof, _ = cohort.ProveSeatKeys(keys.Seats) // The seats are ascending and in range.
	}
}

// attachReferrals adds members of the cohorts that are new to the client, and replicas if its own are
// outdated or it has to look elsewhere. headers are those of response.
func (s *Service) attachReferrals(view *topicView, request *message.PinRequest, response *message.PinResponse, headers []*epoch.HeaderView) {
	cache, referrals := s.config.Resolver, &response.Referrals
	isSplit := view.header.Layout.IsSplit(epoch.GetRootShard(request.Topic))
	if request.NeedsMembers {
		cache.AppendReferral(referrals, view.header.FindOwner(epoch.GetRootShard(request.Topic)))
	}
	for _, header := range headers {
		cache.AppendReferral(referrals, header.FindRootCohort(request.Topic))
	}
	// A client that this server cannot serve uses several topics, so it will need the other cohorts too.
	if response.Proof == nil && !response.IsOverloaded && request.NeedsMembers {
		cache.AppendNewReferrals(referrals, view.header.View(), 0)
	}
	if len(headers) > 0 && !isSplit {
		cache.AppendNewReferrals(referrals, headers[len(headers)-1], request.KnownGeneration)
	}
	if view.isExhausted && !response.ServesRecords && rand.IntN(2) == 0 {
		if others := s.drawSpillover(view.list); len(others) > 0 {
			referrals.Replicas, referrals.ReplicaCount = resolver.SampleReferrals(others, 1, cache.SelectReferralDepth(view.list.set)), uint16(len(others))
			return
		}
	}
	replicaCount := view.countReplicas()
	hasOtherStripes := len(headers) > 0 && s.hasOtherStripes(headers[len(headers)-1], request.Topic, request.KnownGeneration)
	if view.mayLackReplicas && int(request.ReplicaCount) > replicaCount && !request.NeedsReplicas && !hasOtherStripes {
		referrals.ReplicaCount = request.ReplicaCount // Without addresses, a false count cannot spread.
		return
	}
	referrals.ReplicaCount = uint16(replicaCount)
	hasChanged := 8*max(replicaCount-int(request.ReplicaCount), int(request.ReplicaCount)-replicaCount) > replicaCount
	if replicaCount > 0 && (request.NeedsReplicas || hasChanged || hasOtherStripes || !response.ServesRecords || view.isRetired) {
		referrals.Replicas = resolver.SampleReferrals(view.replicas, view.list.stride, cache.SelectReferralDepth(view.list.set))
	}
}
