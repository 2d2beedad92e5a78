package host

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/protocol/cohort/local"
	"example.com/cohortnet/internal/protocol/cohort/manifest"
	"example.com/cohortnet/internal/protocol/cohort/migration"
	"example.com/cohortnet/internal/protocol/cohort/seat"
	"example.com/cohortnet/internal/storage"
)

// maxGenerationLag exceeds the number of headers that the directory retains.
const maxGenerationLag = 4096

var errFetching = errors.New("a header or the descriptor is not available yet")

// startSeat adds the peer's seat in the cohort with id to h.seats.
func (h *Host) startSeat(id epoch.CohortID, hasLog bool) error {
	log := newSeatLog(&h.config, id)
	config, err := h.configureSeat(id)
	if errors.Is(err, errNotSeated) && hasLog {
		h.setStorageError(log.remove())
	}
	if err != nil {
		return err
	}
	err = h.loadSeat(id, config, log, hasLog)
	if (errors.Is(err, storage.ErrCorrupt) || errors.Is(err, storage.ErrUnsupportedVersion)) && !config.Header.IsVersion1() {
		// Catch-up treats an empty log like any old one.
		h.config.Logger.Warn("discarding a damaged seat log", "error", err)
		config.HasLostLog = true
		if err = log.setAside(); err == nil {
			err = h.loadSeat(id, config, log, false)
		}
	}
	if err != nil {
		log.close()
		h.setStorageError(fmt.Errorf("load %s: %w", log.path, err)) // the cohort tolerates the vacant seat as it does a crash
	}
	return err
}

func (h *Host) configureSeat(id epoch.CohortID) (seat.Config, error) {
	directory := h.config.Directory
	config := seat.Config{
		Header: directory.FindHeader(id.Generation), IdentityKey: h.config.IdentityKey, SeatKey: h.config.SeatKey,
		Directory: directory, Witnesses: h.witnesses, ProcessStartedAt: h.peer.StartedAt, GetUplinkRate: h.config.GetUplinkRate,
		GetAbstention: h.config.GetAbstention,
	}
	if h.isObsolete(id, cmp.Or(config.Header, h.assignments.loggedHeaders[id.Generation])) {
		return config, errNotSeated
	}
	if id.Generation > 1 {
		config.Previous = directory.FindHeader(id.Generation - 1)
	}
	if config.Cohort = directory.FindCohort(id); config.Header == nil || config.Cohort == nil {
		return config, errFetching
	}
	if config.SeatIndex = h.peer.FindSeat(config.Cohort); config.SeatIndex < 0 {
		return config, errNotSeated
	}
	if id.Generation > 1 && config.Previous == nil {
		return config, errFetching
	}
	for offset := 0; offset < len(config.RandomSeed); offset += 8 {
		binary.BigEndian.PutUint64(config.RandomSeed[offset:], h.peer.Random.Uint64())
	}
	return config, nil
}

// isObsolete reports whether the cohort with id never existed or ended long ago. header, which can be nil, has its generation.
func (h *Host) isObsolete(id epoch.CohortID, header *epoch.Header) bool {
	latest := h.config.Directory.GetLatestHeader()
	if latest != nil && id.Generation+maxGenerationLag < latest.Generation {
		return true
	}
	return header != nil && (!header.HasCohort(id) || latest != nil && !header.IsVersion1() && seat.HasExpired(id, header, latest, h.peer.Now))
}

func (h *Host) loadSeat(id epoch.CohortID, config seat.Config, log *seatLog, hasLog bool) (err error) {
	var frames [][]byte
	if hasLog {
		if frames, err = log.readFrames(); err != nil {
			return err
		}
	}
	if config.Header.IsVersion1() {
		log.close()
		sealer, err := migration.NewSealer(h.describeSeat(id, config), config.Previous, frames)
		if err == nil {
			h.sealers = append(h.sealers, sealer)
		}
		return err
	}
	if config.Log, err = decodeEntries(frames); err != nil {
		return err
	}
	core, err := seat.New(h.peer.Now, config)
	if err != nil {
		return fmt.Errorf("%w: %w", storage.ErrCorrupt, err)
	}
	h.seats = append(h.seats, h.newHostedSeat(h.describeSeat(id, config), core, log))
	return nil
}

func (h *Host) describeSeat(id epoch.CohortID, config seat.Config) local.Seat {
	return local.Seat{Peer: h.peer, ID: id, Header: config.Header, Cohort: config.Cohort, SeatIndex: config.SeatIndex, Parameters: h.config.Parameters}
}

func (h *Host) newHostedSeat(description local.Seat, core *seat.Seat, log *seatLog) *hostedSeat {
	s := &hostedSeat{
		description: description, peer: h.peer, witnesses: h.witnesses, id: description.ID, info: description.GetInfo(), startedAt: h.peer.Now,
		core: core, writer: logWriter{log: log}, submissions: submissionQueue{peer: h.peer}, certifier: manifest.NewCertifier(description),
	}
	if local.IsCoordinator(description.Cohort, description.SeatIndex) {
		s.reporter = manifest.NewReporter(description)
	}
	s.markDue()
	return s
}
