// Package member connects a peer's host.Host, the state machine of its seats, to the network, the
// disk and the clock.
package member

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node/discovery/resolver"
	"example.com/cohortnet/internal/protocol/cohort/host"
	"example.com/cohortnet/internal/protocol/cohort/local"
	"example.com/cohortnet/internal/protocol/cohort/seat"
	"example.com/cohortnet/internal/storage"
)

// maxTimerDelay bounds how late a deadline is met after the clock was corrected or the machine suspended.
const maxTimerDelay = 5 * time.Second

var errClosed = fmt.Errorf("%w: seats have stopped", rpc.ErrUnavailable)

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
	// OnOffense, if not nil, is told of each member that a seat bans. It may block.
	OnOffense func(seat.Offense)
	Logger    *slog.Logger
}

// Service runs the seats of one peer. Each input is processed on the goroutine that delivers it.
// The service has one timer and one goroutine, plus one for each call or disk write in progress.
type Service struct {
	config Config
	ctx    context.Context
	cancel context.CancelFunc
	// tasks gains goroutines only under mutex and before ctx ends.
	tasks      sync.WaitGroup
	view       atomic.Pointer[host.View]
	fetchQuota *fetchQuota

	mutex     sync.Mutex
	host      *host.Host
	directory *directoryCache
	timer     *time.Timer
	// deadline is the time for which timer is set.
	deadline int64
}

// New registers the service's handlers and resumes the seats that have a log in config.Directory.
func New(config Config) (_ *Service, err error) {
	s := &Service{config: config, fetchQuota: newFetchQuota(config.Client)}
	s.directory = newDirectoryCache(s)
	startedAt := time.Now()
	hostConfig := host.Config{
		Network: config.Genesis.NetworkID(), Parameters: &config.Genesis.Parameters,
		IdentityKey: config.IdentityKey, SeatKey: config.SeatKey,
		Directory: s.directory,
		FS:        config.FS, Path: config.Directory, Logger: config.Logger,
		GetUptime:         func() int64 { return time.Since(startedAt).Milliseconds() },
		GetUplinkRate:     func() int64 { return int64(config.Client.GetEgress().BitsPerSecond / 8) },
		GetShedWriteCount: config.Client.GetShedWriteCount,
	}
	_, _ = rand.Read(hostConfig.RandomSeed[:]) // never fails
	if s.host, err = host.New(s.getTime(), hostConfig); err != nil {
		return nil, err
	}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.view.Store(s.host.View())
	s.timer = time.NewTimer(0)
	s.tasks.Go(s.run)
	s.registerHandlers()
	return s, nil
}

// Close stops every seat and waits for its goroutines. Logs stay on disk.
func (s *Service) Close() error {
	s.mutex.Lock()
	s.cancel()
	s.mutex.Unlock()
	s.tasks.Wait()
	s.host.Close()
	return nil
}

func (s *Service) getTime() int64 { return s.config.Now().UnixMilli() }

// run feeds the timer and new headers to the host until the service closes.
func (s *Service) run() {
	for headerAdded := s.config.Resolver.Changed(); ; {
		select {
		case <-s.ctx.Done():
			return
		case <-s.timer.C:
			s.applyInput(func(int64) { s.deadline = local.NoDeadline })
		case <-headerAdded:
			headerAdded = s.config.Resolver.Changed()
			s.applyInput(s.host.ObserveDirectory)
		}
	}
}

// applyInput runs input under the lock and performs the host's output. After Close it does nothing.
func (s *Service) applyInput(input func(now int64)) {
	output := s.advanceHost(input)
	s.sendMessages(&output)
}

func (s *Service) advanceHost(input func(now int64)) host.Output {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.ctx.Err() != nil {
		return host.Output{}
	}
	input(s.getTime())
	output := s.host.Advance(s.getTime())
	s.view.Store(s.host.View())
	s.setTimer(output.Deadline)
	s.startTasks(&output)
	return output
}

// setTimer requires s.mutex.
func (s *Service) setTimer(deadline int64) {
	switch deadline {
	case s.deadline:
	case local.NoDeadline:
		s.timer.Stop()
	default:
		s.timer.Reset(time.Duration(min(deadline-s.getTime(), maxTimerDelay.Milliseconds())) * time.Millisecond)
	}
	s.deadline = deadline
}

// Assign starts the peer's seat in the cohort with id, if the cohort's descriptor lists the peer.
// Repeated calls have no effect.
func (s *Service) Assign(id epoch.CohortID) {
	s.applyInput(func(now int64) { s.host.Assign(now, id) })
}

// GetIndexProof returns the best proof of topic's root shard among the peer's seats.
func (s *Service) GetIndexProof(topic record.TopicID) (best *snapshot.IndexProof, found bool) {
	best = s.view.Load().GetIndexProof(topic, s.getTime())
	return best, best != nil
}

// GetShard returns the version of a shard that has root, if one of the peer's seats holds it.
func (s *Service) GetShard(id epoch.ShardID, root merkle.Hash) (snapshot.Shard, bool) {
	return s.view.Load().GetShard(id, root)
}
