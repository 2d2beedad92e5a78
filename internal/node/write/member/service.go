// Package member runs the seats that one peer holds. It connects the state machines of package
// cohort to the network, the disk and the clock, and it enforces "fsync before vote".
package member

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"maps"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node/discovery/resolver"
	"example.com/cohortnet/internal/storage"
)

// maxFinishedCount bounds the remembered cohorts in which the peer has no seat, or a retired one.
const maxFinishedCount = 4096

// Config holds a service's dependencies. Every field is required.
type Config struct {
	Genesis     *epoch.Genesis
	IdentityKey ed25519.PrivateKey
	SeatKey     *certificate.PrivateKey
	Client      *rpc.Client
	Mux         *rpc.Mux
	Resolver    *resolver.Resolver
	Now         func() time.Time
	FS          storage.FS
	// Directory holds one log per seat.
	Directory string
	Logger    *slog.Logger
}

// Service runs the seats of one peer. A service without seats has no goroutines.
type Service struct {
	config    Config
	startedAt time.Time // read only as a monotonic time
	ctx       context.Context
	cancel    context.CancelFunc
	tasks     sync.WaitGroup
	directory *directoryCache
	retired   *retiredSeats
	sources   sourceLimiter
	// discoveryLimiter bounds the descriptor downloads that requests for unknown seats cause.
	discoveryLimiter *rate.Limiter

	mutex sync.RWMutex
	seats map[epoch.CohortID]*seatRunner
	// isAssigned holds the cohorts whose seat is starting, running, retired or known not to exist.
	isAssigned map[epoch.CohortID]bool
	// forgottenGeneration is the newest generation that isAssigned no longer describes.
	forgottenGeneration uint64
}

// New registers the service's handlers and resumes the seats that have a log in config.Directory.
func New(config Config) (*Service, error) {
	ids, err := listLogs(config.FS, config.Directory)
	if err != nil {
		return nil, fmt.Errorf("list seat logs: directory=%q: %w", config.Directory, err)
	}
	retired, err := loadRetiredSeats(config.FS, config.Directory)
	if err != nil {
		return nil, err
	}
	s := &Service{
		retired:          retired,
		config:           config,
		startedAt:        time.Now(),
		discoveryLimiter: rate.NewLimiter(2, 16),
		seats:            map[epoch.CohortID]*seatRunner{},
		isAssigned:       map[epoch.CohortID]bool{},
	}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.directory = &directoryCache{service: s, isFetching: map[epoch.CohortID]bool{}}
	rpc.Seat.Handle(config.Mux, s.handleSeatRequest)
	rpc.Submit.Handle(config.Mux, s.handleSubmit)
	for _, id := range ids {
		s.Assign(id.Generation, id.Index)
	}
	return s, nil
}

// Close stops every seat and waits for its goroutines. Logs stay on disk.
func (s *Service) Close() error {
	s.mutex.Lock()
	s.cancel()
	s.mutex.Unlock()
	s.tasks.Wait()
	return nil
}

// startTask runs task in a goroutine that Close waits for, unless the service is closed.
func (s *Service) startTask(task func()) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.ctx.Err() == nil {
		s.tasks.Go(task)
	}
}

func (s *Service) now() int64 { return s.config.Now().UnixMilli() }

// Assign starts the peer's seat in a cohort, if the cohort's descriptor lists the peer. It returns
// at once, and repeated calls have no effect.
func (s *Service) Assign(generation uint64, cohortIndex int) {
	id := epoch.CohortID{Generation: generation, Index: cohortIndex}
	s.mutex.Lock()
	isNew := !s.isAssigned[id] && generation > s.forgottenGeneration
	if isNew {
		s.isAssigned[id] = true
	}
	if len(s.isAssigned) > maxFinishedCount {
		s.forgetOldestGeneration()
	}
	s.mutex.Unlock()
	if isNew {
		s.startTask(func() { s.runSeat(id) })
	}
}

// forgetOldestGeneration requires s.mutex.
func (s *Service) forgetOldestGeneration() {
	oldest := s.config.Resolver.GetLatestGeneration()
	for id := range s.isAssigned {
		oldest = min(oldest, id.Generation)
	}
	s.forgottenGeneration = oldest
	maps.DeleteFunc(s.isAssigned, func(id epoch.CohortID, _ bool) bool { return id.Generation == oldest })
}

// GetIndexProof returns the best proof of topic's root shard among the peer's seats.
func (s *Service) GetIndexProof(topic record.TopicID) (best *snapshot.IndexProof, found bool) {
	now := s.now()
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, runner := range s.seats {
		if proof := runner.getView().GetIndexProof(topic, now); proof != nil && (best == nil || proof.CompareQuality(best, now) > 0) {
			best = proof
		}
	}
	return best, best != nil
}

// GetShard returns the version of a shard that has root, if one of the peer's seats holds it.
func (s *Service) GetShard(id epoch.ShardID, root merkle.Hash) (snapshot.Shard, bool) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, runner := range s.seats {
		if shard, found := runner.getView().GetShard(id, root); found {
			return shard, true
		}
	}
	return snapshot.Shard{}, false
}

// GetSeatRole returns the highest role among the peer's seats.
func (s *Service) GetSeatRole() (role epoch.SeatRole) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, runner := range s.seats {
		if runner.seatIndex < epoch.ProposerCount {
			return epoch.RoleProposer
		}
		role = epoch.RoleVoter
	}
	return role
}

// Stats describes the seats of a peer.
type Stats struct {
	// SeatCount counts the seats of the current and the next generation.
	SeatCount int `json:"seat_count"`
	// SealedSeatCount counts the seats that wait for their successors to take over.
	SealedSeatCount int `json:"sealed_seat_count"`
	// RecordCount is the number of live records in the unsealed seats' latest certificates.
	RecordCount int `json:"record_count"`
	// CertificateAge is the age of the oldest of those certificates.
	CertificateAge time.Duration `json:"certificate_age_ns"`
}

// Stats returns the current figures.
func (s *Service) Stats() (stats Stats) {
	now := s.now()
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, runner := range s.seats {
		view := runner.getView()
		if view.IsSealed {
			stats.SealedSeatCount++
			continue
		}
		stats.SeatCount++
		if checkpoint := view.GetLatestCheckpoint(); checkpoint != nil {
			stats.RecordCount += int(checkpoint.RecordCount)
			stats.CertificateAge = max(stats.CertificateAge, time.Duration(now-checkpoint.Timestamp)*time.Millisecond)
		}
	}
	return stats
}
