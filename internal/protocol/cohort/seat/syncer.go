package seat

import (
	"slices"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/cohort/lane"
)

// Durations in milliseconds.
const (
	// relayWaitTime lets a relayed batch arrive after its certificate before a member fetches it.
	relayWaitTime = 700
	// minFetchDelay and maxFetchDelay bound the time between two rounds of fetches.
	minFetchDelay = 200
	maxFetchDelay = 3_000
)

// importingBatch is a certified batch whose images are being downloaded.
type importingBatch struct {
	*lane.Batch
	certificate *snapshot.Certificate
	// isStalled resumes the fetches for the lane, because the other members may have compacted the batch.
	isStalled bool
}

// syncer fetches the certified batches that the store lacks. If the other members have compacted them,
// it downloads a certified state instead.
type syncer struct {
	*environment
	history *history
	images  *imageFetcher

	// queriedSeats have an unanswered fetch.
	queriedSeats []int
	// behindSince is when the store began to lack a known batch, or last gained one. It is 0 if none is lacking.
	behindSince int64
	retryTimer  timer
	importing   [epoch.CoordinatorCount]*importingBatch
	// restoring certifies the state that is being downloaded, or is nil.
	restoring *snapshot.Certificate
}

func newSyncer(env *environment, history *history, images *imageFetcher) *syncer {
	return &syncer{environment: env, history: history, images: images}
}

// acceptCertificates adds certificates, and fetches the batches that they reveal from sender.
func (s *syncer) acceptCertificates(sender int, certificates []snapshot.Certificate) error {
	known := s.store.Known()
	err := s.history.acceptCertificates(certificates)
	if s.store.Known() != known {
		s.fetchFrom(sender, s.store.Known())
	}
	return err
}

func (s *syncer) advance() {
	s.finishImports()
	s.finishRestore()
	if s.store.Held() == s.store.Known() {
		s.behindSince = 0
		return
	}
	if s.behindSince == 0 {
		s.behindSince = s.now
		s.startTimer(&s.retryTimer, s.getInitialDelay())
	}
	if s.awaitTimer(&s.retryTimer) {
		s.fetchFromSigners()
	}
}

func (s *syncer) getInitialDelay() int64 {
	if s.isCoordinator(s.SeatIndex) {
		return minFetchDelay
	}
	return relayWaitTime
}

// fetchFromSigners asks two signers of a missing batch, because half of a certificate's signers can be liars.
// The store must lack a known batch.
func (s *syncer) fetchFromSigners() {
	s.startTimer(&s.retryTimer, s.computeRetryDelay(s.behindSince, minFetchDelay, maxFetchDelay))
	proofs := s.store.ListProofs(s.store.Held())
	signers := selectSeats(s.seatCount(), proofs[s.random.IntN(len(proofs))].HasSigner)
	for range 2 {
		s.fetchFrom(signers[s.random.IntN(len(signers))], s.store.Known())
	}
}

// fetchFrom asks seat for the batches up to target, which need not be verified.
func (s *syncer) fetchFrom(seat int, target snapshot.Vector) {
	request := &message.LaneRequest{Held: s.store.Held(), Target: target}
	for laneIndex, importing := range s.importing {
		if importing != nil && !importing.isStalled {
			request.Target[laneIndex] = 0
		}
	}
	if seat == s.SeatIndex || slices.Contains(s.queriedSeats, seat) || request.Held.Covers(request.Target) {
		return
	}
	s.queriedSeats = append(s.queriedSeats, seat)
	s.startCall(s.Cohort.Members[seat].Address, &message.FetchRequest{Cohort: s.id, Lanes: request}, func(response *message.FetchResponse) {
		s.queriedSeats = slices.DeleteFunc(s.queriedSeats, func(other int) bool { return other == seat })
		if response != nil && s.acceptResponse(response) {
			s.behindSince = 0
			s.fetchFrom(seat, target)
		}
	})
}

// acceptResponse reports whether the store gained a batch from response.
func (s *syncer) acceptResponse(response *message.FetchResponse) bool {
	held := s.store.Held()
	for index := range response.Batches {
		if !s.acceptBatch(&response.Batches[index]) {
			return false
		}
	}
	if offered := response.Certificate; offered != nil && s.restoring == nil && s.isWorthRestoring(offered) && s.history.verifyCertificate(offered) == nil {
		s.restoring = offered
	}
	return s.store.Held() != held
}

// acceptBatch adds fetched if it is the next batch of its lane. It returns false if fetched is invalid.
// A quorum has verified the entries of a certified batch, so only its digest is checked.
func (s *syncer) acceptBatch(fetched *message.CertifiedBatch) bool {
	id := fetched.Certificate.Checkpoint.Batch
	if !s.store.IsNext(id) || s.importing[id.Lane] != nil {
		return true
	}
	batch := lane.NewBatch(int(id.Lane), id.Sequence, fetched.Content.Entries, fetched.Content.Handover)
	if batch.ID != id {
		return false
	}
	certificate := s.store.FindCertificate(id)
	if certificate == nil {
		certificate = new(fetched.Certificate)
		if s.history.verifyCertificate(certificate) != nil {
			return false
		}
	}
	s.importing[id.Lane] = &importingBatch{Batch: batch, certificate: certificate}
	s.finishImports()
	s.history.addCertificate(certificate)
	return true
}

func (s *syncer) finishImports() {
	for laneIndex, batch := range s.importing {
		if batch == nil {
			continue
		}
		if s.store.IsNext(batch.ID) {
			request := imageRequest{purpose: forCertifiedBatch, lane: batch.ID.Lane, fallbacks: listSigners(s.Cohort, batch.certificate)}
			batch.Images, batch.isStalled = s.images.requestImports(&batch.Content.Handover, request)
			if slices.Contains(batch.Images, nil) {
				continue
			}
			s.store.Add(batch.Batch, batch.certificate)
		}
		s.importing[laneIndex] = nil
	}
}

func (s *syncer) isWorthRestoring(certificate *snapshot.Certificate) bool {
	checkpoint := &certificate.Checkpoint
	return !checkpoint.IsSealed() && !s.store.Held().Covers(checkpoint.Vector) && s.store.Base().IsAncestorOf(checkpoint.Vector, checkpoint.Timestamp)
}

func (s *syncer) finishRestore() {
	if s.restoring == nil || !s.isWorthRestoring(s.restoring) {
		s.restoring = nil
		return
	}
	image, isStalled := s.images.requestImage(imageRequest{purpose: forRestore, certificate: s.restoring})
	if image != nil {
		s.store.Restore(image, s.restoring)
		s.history.addCertificate(s.restoring)
		s.retryTimer.reset()
	}
	if image != nil || isStalled {
		s.restoring = nil
	}
}
