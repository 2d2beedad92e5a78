package seat

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/protocol/cohort/lane"
	"example.com/cohortnet/internal/protocol/cohort/mempool"
	"example.com/cohortnet/internal/protocol/cohort/transfer"
)

// New returns the seat that config describes. An error means that config.Log is corrupt; the driver
// can then start the seat without it.
func New(now int64, config Config) (*Seat, error) {
	m := newMembership(config)
	random, progress := rand.New(rand.NewChaCha8(config.RandomSeed)), &roundProgress{}
	s := &Seat{membership: m, clock: &clock{cohort: m, now: now}, store: lane.NewStore(m.scope, m.ancestry)}
	s.outbox = &outbox{seat: m, timers: s.clock, random: random, banned: certificate.NewBitmap(m.seatCount())}
	replayed, err := lane.Replay(s.store, config.Log)
	if err != nil {
		return nil, fmt.Errorf("start seat: cohort=%s: %w", m.id, err)
	}
	s.lifetime = &lifetime{
		membership: m, clock: s.clock, store: s.store,
		listedGeneration: m.id.Generation, sealsAt: math.MaxInt64, isSealed: replayed.IsSealed, isCatchingUp: m.mayHaveVotedBefore(),
	}
	s.createMemberParts(newPool(now, m, s.store, replayed.Watermark, random.Uint64()), progress, random)
	s.createCoordinatorParts(progress, random)

	s.needsFlush = true // creating a log takes several syncs, for which no round should wait
	s.prefetcher.scheduleFirstPasses()
	s.lifetime.advance()
	s.history.restore(replayed.Certificates)
	s.history.publishView()
	return s, nil
}

func (s *Seat) createMemberParts(pool *mempool.Pool, progress *roundProgress, random *rand.Rand) {
	m, clock, outbox, store, lifetime := s.membership, s.clock, s.outbox, s.store, s.lifetime
	s.writes = &writeQueue{membership: m, clock: clock, outbox: outbox, pool: pool, forwardBudgets: map[int]*tokenBucket{}}
	// An earlier process can have reported its waivers until now.
	s.waivers = &waiverIssuer{membership: m, clock: clock, outbox: outbox, pool: pool, reportedUntil: clock.now - votingWindow}
	s.history = &history{
		membership: m, clock: clock, outbox: outbox, store: store, progress: progress, lifetime: lifetime, writes: s.writes,
		view: &View{}, isViewOutdated: true,
	}
	s.images = &imageFetcher{membership: m, clock: clock, outbox: outbox, store: store, random: random, caches: map[epoch.CohortID]*transfer.Cache{}}
	s.syncer = &syncer{membership: m, clock: clock, outbox: outbox, store: store, random: random, history: s.history, images: s.images}
	s.voter = &voter{
		membership: m, clock: clock, outbox: outbox, store: store, progress: progress, lifetime: lifetime, history: s.history, syncer: s.syncer, writes: s.writes,
		validator: validator{m, clock, store, s.images, s.writes}, ballots: map[ballotKey]*message.Envelope{},
	}
	s.recovery = &recovery{
		membership: m, clock: clock, outbox: outbox, store: store, lifetime: lifetime, history: s.history, voter: s.voter, waivers: s.waivers,
		restartedAt: m.ProcessStartedAt, responders: certificate.NewBitmap(m.seatCount()), queriers: map[int]querier{},
	}
	binary.BigEndian.PutUint64(s.recovery.nonce[:], random.Uint64())
	binary.BigEndian.PutUint64(s.recovery.nonce[8:], random.Uint64())
	s.prefetcher = &prefetcher{membership: m, clock: clock, outbox: outbox, random: random, images: s.images}
	s.retirement = &retirement{membership: m, clock: clock, outbox: outbox, random: random, lifetime: lifetime, retiresAt: math.MaxInt64}
}

func (s *Seat) createCoordinatorParts(progress *roundProgress, random *rand.Rand) {
	m, clock, outbox, store := s.membership, s.clock, s.outbox, s.store
	s.importer = &importer{
		membership: m, clock: clock, outbox: outbox, store: store, progress: progress, lifetime: s.lifetime, images: s.images,
		isDone: !m.isCoordinator(m.SeatIndex),
	}
	s.coordinator = &coordinator{
		clock: clock, store: store, progress: progress, lifetime: s.lifetime, history: s.history, voter: s.voter,
		fanOut:  fanOut{membership: m, outbox: outbox, random: random},
		builder: &batchBuilder{membership: m, clock: clock, outbox: outbox, store: store, writes: s.writes, importer: s.importer},
		pacer:   newPacer(m, clock, outbox, progress, random),
	}
}
