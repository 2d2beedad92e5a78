package server

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
	"example.com/cohortnet/internal/node/read/fetch"
)

const (
	// settlingDelay is how long a replica holds a version before it offers it. By then nearly all
	// other replicas hold it too, so a seeker can fetch the same ranks from any of them.
	settlingDelay = 600 * time.Millisecond
	// propagationDelay is the same for a member of a topic with replicas, which first have to poll.
	propagationDelay = 1200 * time.Millisecond
	// surgeReplicaCount replicas can take all fetches of a surge until more have started.
	surgeReplicaCount = 128
	// maxRecruitMessageCount is the number of pool peers that one server recruits at a time. The
	// 50 honest servers of a small split topic together reach 96% of 500 peers.
	maxRecruitMessageCount = 32
)

func (s *Service) handlePin(ctx context.Context, client netip.AddrPort, request *message.PinRequest) (*message.PinResponse, int, error) {
	now := s.fetcher.Now()
	header := s.config.Resolver.GetReadHeader(now)
	if header == nil {
		return nil, 0, fmt.Errorf("%w: no active header", rpc.ErrUnavailable)
	}
	s.requestFollowing(header, request.Topic, int(request.ReplicaCount))

	response := &message.PinResponse{}
	descriptorGeneration := header.Generation
	if s.attachProof(header, client, request, response); response.Proof != nil && response.Proof.IsComplete(now) {
		descriptorGeneration = response.Proof.Certificate.Checkpoint.Cohort.Generation
	}
	s.attachHeaders(request, response, now)
	if request.IncludeDescriptor && s.budget.hasCapacity(client, priorityDescriptor) {
		s.attachDescriptor(request, response, descriptorGeneration)
	}
	response.AnnouncedDescriptor = s.offerAnnouncedDescriptor(client, request, now)
	if request.ReferralEpoch < header.Epoch {
		response.Referrals = s.config.Resolver.SampleReferrals(header)
	}
	if response.Proof != nil && request.Weight > 0 {
		s.servedAt.Store(now)
		s.startPrefetch()
	}
	length := estimatePinLength(response)
	s.attachKeyHints(ctx, request, response, length)
	return response, length + len(response.KeyHints.Coordinates), nil
}

// attachKeyHints adds hints to a response of length bytes, as far as they cost no round trip for address validation.
func (s *Service) attachKeyHints(ctx context.Context, request *message.PinRequest, response *message.PinResponse, length int) {
	if response.Proof == nil {
		return
	}
	cohort := fetch.GetCachedCohort(s.config.Resolver, response.Proof.Certificate.Checkpoint.Cohort)
	if cohort == nil {
		return
	}
	known, maxCount := request.KnownKeys, len(cohort.Members)
	if request.KeyEpoch != cohort.Epoch {
		known = nil
	}
	switch {
	case len(response.Descriptor) == 0 && known == nil:
		return // The response that carries the descriptor has the hints.
	case !transport.IsValidated(ctx):
		maxCount = (fetch.ComputeResponseLimit(len(request.Padding)) - length) / certificate.KeyHintLength
	}
	response.KeyHints = cohort.Keys.BuildHints(response.Proof.Certificate.Multisignature.Signers, known, maxCount)
}

func estimatePinLength(response *message.PinResponse) int {
	const addressLength = 8
	length := len(response.Descriptor) + len(response.Referrals.Members)*message.ReferralsPerCohort*addressLength
	if len(response.Headers) > 0 {
		length += len(codec.Encode(response.Headers))
	}
	if response.Proof != nil {
		length += snapshot.EstimateIndexProofLength(len(response.Proof.Summary.Manifest))
	}
	return length
}

// attachProof adds the snapshot to offer, unless the client knows it, and says where to fetch its records.
func (s *Service) attachProof(header *epoch.Header, client netip.AddrPort, request *message.PinRequest, response *message.PinResponse) {
	now := s.fetcher.Now()
	proof, isFromSeat := s.findBestProof(request.Topic, now, request.PreferLatest)
	if proof == nil || request.IsKnown(proof) {
		return
	}
	response.Proof = proof
	if s.scaleReplicas(header, request, response); isFromSeat && response.ReplicaCount > 0 {
		if settled := s.demand.selectSettledProof(request.Topic, proof, time.Now(), now); !request.PreferLatest {
			response.Proof = settled
		}
	}
	holdsRecords := !isFromSeat || len(response.Proof.Summary.Manifest) == 0
	passesSurgeOn := isFromSeat && rand.IntN(surgeReplicaCount) < int(response.ReplicaCount) && s.budget.isAboveRate()
	response.ServesRecords = holdsRecords && !passesSurgeOn && s.budget.hasCapacity(client, prioritySpare)
}

// findBestProof returns the best snapshot of the peer's replica or seat, or nil.
func (s *Service) findBestProof(topic record.TopicID, now int64, preferLatest bool) (proof *snapshot.IndexProof, isFromSeat bool) {
	if replica := s.getFollower(topic); replica != nil {
		if version := replica.GetSettledVersion(settlingDelay); version != nil {
			if proof = version.Pin.Proof; !preferLatest && proof.IsComplete(now+epoch.ClockAllowance) {
				return proof, false
			}
		}
	}
	if own, isHeld := s.config.Member.GetIndexProof(topic); isHeld && (proof == nil || own.CompareQuality(proof, now) > 0) {
		return own, true
	}
	return proof, false
}

// attachHeaders adds the headers that the client lacks: those in use and the proof's.
func (s *Service) attachHeaders(request *message.PinRequest, response *message.PinResponse, now int64) {
	var generations []uint64
	for _, header := range [...]*epoch.Header{s.config.Resolver.GetReadHeader(now), s.config.Resolver.GetActiveHeader(now)} {
		if header != nil {
			generations = append(generations, header.Generation)
		}
	}
	if response.Proof != nil {
		generations = append(generations, response.Proof.Certificate.Checkpoint.Cohort.Generation)
	}
	slices.Sort(generations)
	for _, generation := range slices.Compact(generations) {
		if signed := s.config.Resolver.GetSignedHeader(generation); signed != nil && generation > request.KnownGeneration {
			response.Headers = append(response.Headers, *signed)
		}
	}
}

// attachDescriptor adds the descriptor of the topic's root cohort in generation, unless the client holds it.
func (s *Service) attachDescriptor(request *message.PinRequest, response *message.PinResponse, generation uint64) {
	signed := s.config.Resolver.GetSignedHeader(generation)
	if signed == nil || slices.Contains(request.KnownEpochs, signed.Header.Epoch) {
		return
	}
	if _, encoded := s.config.Resolver.GetCachedCohort(&signed.Header, fetch.FindRootCohort(&signed.Header, request.Topic)); encoded != nil {
		response.Descriptor, response.DescriptorGeneration = encoded, generation
	}
}

// offerAnnouncedDescriptor returns the digest of the next epoch's root descriptor, or nil. Without the
// offer, all seekers of a topic would need it within seconds of the handover. See journal/replicas.md.
func (s *Service) offerAnnouncedDescriptor(client netip.AddrPort, request *message.PinRequest, now int64) *merkle.Hash {
	active, latest := s.config.Resolver.GetActiveHeader(now), s.config.Resolver.GetLatestHeader()
	if active == nil || latest.Epoch == active.Epoch || slices.Contains(request.KnownEpochs, latest.Epoch) {
		return nil
	}
	index := fetch.FindRootCohort(latest, request.Topic)
	if cohort, _ := s.config.Resolver.GetCachedCohort(latest, index); cohort == nil || !s.budget.hasCapacity(client, priorityIdle) {
		return nil
	}
	return &latest.Cohorts[index].Descriptor
}

// scaleReplicas adds request to its topic's load, recruits replicas if that calls for more, and
// sets response.ReplicaCount.
func (s *Service) scaleReplicas(header *epoch.Header, request *message.PinRequest, response *message.PinResponse) {
	cohort, _ := s.config.Resolver.GetCachedCohort(header, fetch.FindRootCohort(header, request.Topic))
	if cohort == nil || !s.isReplicationEnabled() {
		return
	}
	observed := observation{
		weight:       min(int(request.Weight), len(cohort.Members)+len(cohort.Replicas)),
		baseCount:    fetch.CountBaseReplicas(&s.fetcher.Config().Genesis.Parameters, &header.Layout, cohort, request.Topic),
		claimedCount: int(request.ReplicaCount),
		isSplit:      header.Layout.IsSplit(epoch.GetRootShard(request.Topic)),
		isBusy:       !s.budget.hasCapacity(netip.AddrPort{}, prioritySpare),
		poolSize:     len(cohort.Replicas),
	}
	for _, entry := range response.Proof.ListEntries() {
		observed.population += int(entry.Count)
	}
	// Members stop counting as soon as a split is announced, so that replicas are ready when it happens.
	if !s.config.Resolver.GetLatestHeader().Layout.IsSplit(epoch.GetRootShard(request.Topic)) {
		observed.memberCount = len(cohort.Members)
	}
	reportedCount, recruitCount := s.demand.recordRequest(request.Topic, observed, time.Now())
	response.ReplicaCount = uint16(reportedCount)
	if recruitCount > 0 {
		recruits := slices.Clone(fetch.ListReplicas(cohort, request.Topic, recruitCount)[reportedCount:])
		rand.Shuffle(len(recruits), func(i, j int) { recruits[i], recruits[j] = recruits[j], recruits[i] })
		rpc.Recruit.Send(s.fetcher.Config().Client, &message.RecruitRequest{Topic: request.Topic, ReplicaCount: uint16(recruitCount)},
			recruits[:min(len(recruits), maxRecruitMessageCount)]...)
	}
}

func (s *Service) handleRecruit(_ context.Context, _ netip.AddrPort, request *message.RecruitRequest) (*rpc.Empty, error) {
	if header := s.config.Resolver.GetReadHeader(s.fetcher.Now()); header != nil {
		s.requestFollowing(header, request.Topic, int(request.ReplicaCount))
	}
	return &rpc.Empty{}, nil
}
