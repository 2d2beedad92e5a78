package node

import (
	"cmp"
	"fmt"

	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node/discovery/address"
	"example.com/cohortnet/internal/node/discovery/clock"
	"example.com/cohortnet/internal/node/discovery/replicalist"
	"example.com/cohortnet/internal/node/health"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/node/read/server"
	"example.com/cohortnet/internal/node/write/member"
	"example.com/cohortnet/internal/node/write/provider"
	"example.com/cohortnet/internal/storage"
)

// Entries of the data directory. The seat key lives with the seat logs: a peer that
// loses the logs must also lose its seats, or it could sign without what it had stored.
const (
	identityKeyFile       = "identity.key"
	portFile              = "port"
	hostTokenFile         = "host-tokens"
	externalPortFile      = "external-port"
	evidenceDirectory     = "evidence"
	resolverDirectory     = "resolver"
	registrationDirectory = "registrations"
	cohortDirectory       = "cohort"
	seatKeyFile           = cohortDirectory + "/seat.key"
)

// startParts starts the parts that the peer's mode needs, each after those that it uses.
func (p *Peer) startParts() error {
	for _, start := range []func() error{
		p.config.validate, p.openDirectory, p.startTransport, p.startSeeker, p.startMonitor, p.startServices, p.startAdmission, p.startProvider,
		p.startRelay, p.startPortMapping,
	} {
		if err := start(); err != nil {
			return err
		}
	}
	p.isStarted.Store(true)
	p.tasks.Go(func() { p.followHeaders(p.ctx) })
	if p.config.Mode != ModeSeek {
		p.tasks.Go(func() { p.admission.Run(p.ctx) })
		p.tasks.Go(func() { p.watchConditions(p.ctx) })
		p.tasks.Go(func() { p.resolver.Run(p.ctx) })
	}
	if p.config.Mode == ModeServe {
		p.tasks.Go(func() { p.maintainRoles(p.ctx) })
		pages := replicalist.NewReceiver(p.resolver.Lists(), p.resolver, p.getPublicAddress)
		p.tasks.Go(func() { pages.Run(p.ctx) })
	}
	return nil
}

func (p *Peer) addCloser(closePart func()) {
	p.closers = append(p.closers, func() error { closePart(); return nil })
}

func (p *Peer) openDirectory() error {
	config := &p.config
	if config.FS == nil && config.Directory != "" {
		lock, err := storage.LockDirectory(config.Directory)
		if err != nil {
			return err
		}
		p.closers = append(p.closers, lock.Close)
	}
	config.applyDefaults()
	if config.Mode == ModeSeek {
		return nil
	}
	return config.loadKeys()
}

func (p *Peer) startSeeker() error {
	err := p.startReader(&p.config, p.mux, p.bootstrapPeers.ListAddresses)
	p.addCloser(p.stopReader)
	return err
}

func (p *Peer) startMonitor() (err error) {
	if p.probeSeeker, err = seeker.New(*p.seeker.Fetcher().Config()); err != nil {
		return err
	}
	// A closed seeker still looks up, but sends no probes to find near servers.
	p.probeSeeker.Close()
	prober := &health.Prober{Client: p.client, Resolver: p.resolver, HasSeat: p.hasSeat, Seeker: p.probeSeeker, TakeFailedTopic: p.seeker.TakeFailedTopic}
	p.monitor = health.NewMonitor(prober.RunProbe)
	p.addCloser(p.monitor.Close)
	if p.config.Mode == ModeServe {
		health.ServeSuspects(p.mux, p.monitor, prober)
	}
	return nil
}

func (p *Peer) hasSeat() bool {
	return p.config.Mode == ModeServe && p.isStarted.Load() && p.member.Stats().SeatCount > 0
}

func (p *Peer) startServices() (err error) {
	config := &p.config
	if config.Mode != ModeServe {
		return nil
	}
	p.seatAssigned = make(chan struct{}, 1)
	rpc.IsStopping.Handle(p.mux, p.handleIsStopping)
	address.Serve(p.mux, config.Genesis.NetworkID(), config.Keys.Identity)
	clock.Serve(p.mux, config.Genesis.NetworkID(), config.Keys.Identity, p.Now)
	clock.ServeBounded(p.mux, config.Genesis.NetworkID(), config.Keys.Identity, p.clock.ReadBoundedTime)
	p.member, err = member.New(member.Config{
		Genesis: config.Genesis, IdentityKey: config.Keys.Identity, SeatKey: config.Keys.Seat,
		Client: p.client, Mux: p.mux, Resolver: p.resolver, Clock: p.clock,
		FS: config.FS, Directory: config.getPath(cohortDirectory), OnOffense: p.reportOffense, Logger: config.Logger,
	})
	if err != nil {
		return err
	}
	p.closers = append(p.closers, p.member.Close)
	p.replica, err = server.New(server.Config{
		Address: p.getPublicAddress, Mux: p.mux, Resolver: p.resolver, Seeker: p.seeker, Member: p.member, States: p.member,
		Logger: config.Logger,
	})
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidConfig, err)
	}
	p.addCloser(p.replica.Close)
	return nil
}

func (p *Peer) startProvider() (err error) {
	config := &p.config
	if config.Mode == ModeSeek {
		return nil
	}
	p.provider, err = provider.New(provider.Config{
		Genesis: config.Genesis, Key: config.Keys.Identity, Client: p.client, Resolver: p.resolver, Clock: p.clock.Coarse(),
		Authorities: p.admission, FindRecord: p.seeker.FindRecord, GetPublicAddress: p.getPublicAddress, FindReachability: p.findReachability,
		BandwidthBudget: cmp.Or(config.BandwidthBudget, DefaultBandwidthBudget), IsBudgetFixed: config.BandwidthBudget != 0,
		FS: config.FS, Directory: config.getPath(registrationDirectory), OnWrite: config.OnWrite, Logger: config.Logger,
	})
	if err == nil {
		p.addCloser(p.provider.Close)
	}
	return err
}
