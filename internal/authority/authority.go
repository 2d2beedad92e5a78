// Package authority runs one of the 3f+1 authorities that admit peers and assign them to cohorts.
//
// An authority verifies what peers send it, submits what it saw in batches, and publishes the
// headers that result. Package ledger decides, package consensus replicates and package beacon
// supplies the seeds. Up to f authorities may lie or stop. Authorities hold no provider records, and
// lookups and renewals continue without them until the latest header expires.
package authority

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/cohortnet/internal/authority/consensus"
	"example.com/cohortnet/internal/authority/ledger"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/hostname"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
	"example.com/cohortnet/internal/node/discovery/clock"
	"example.com/cohortnet/internal/node/discovery/introduction"
	"example.com/cohortnet/internal/storage"
)

// Config configures an Authority. Genesis, Secret and Directory are required.
type Config struct {
	Genesis   *epoch.Genesis
	Sizing    *Sizing
	Secret    Secret
	Directory string
	// ListenHost is the local IP address of all sockets. The default is the authority's public one.
	ListenHost netip.Addr
	// ProbeHost is the local IP address from which probes are sent. A second address also detects
	// NATs that filter by address but not by port. The default is ListenHost, because most hosts
	// have one address. See journal/membership.md.
	ProbeHost netip.Addr
	// BootstrapAddresses are UDP addresses of current authorities. A successor needs one if no
	// authority of the genesis remains.
	BootstrapAddresses []netip.AddrPort
	Logger             *slog.Logger

	// Conn replaces the UDP socket for peers. Close closes it.
	Conn net.PacketConn
	// ProbeConn replaces the UDP socket that sends probes, which no peer contacts first. Close closes it.
	ProbeConn net.PacketConn
	// Engine replaces the consensus engine, whose TCP connections cannot run in virtual time. Close closes it.
	Engine Engine
	// SnapshotInterval replaces consensus.DefaultSnapshotInterval. All authorities must use the same.
	SnapshotInterval int64
	// WrapHandler, WrapNetwork and RewriteBatch let a test alter what the authority answers, sends and submits.
	WrapHandler  func(transport.Handler) transport.Handler
	WrapNetwork  func(transport.Network) transport.Network
	RewriteBatch func(*ledger.Batch)
}

// Authority is a running authority.
type Authority struct {
	config    Config
	signer    *ledger.Signer
	key       record.PublicKey
	cookieKey cookieKey
	tokenKey  tokenKey
	engine    Engine
	claims    *claimQueue
	presence  *presenceTable
	activity  *activityTable
	runs      *runTable
	// providerRuns replaces runs in a sampled network, whose providers check in less often.
	providerRuns *runTable
	publisher    *publisher
	offers       *offerSender
	history      *historyGuard
	description  epoch.Authority
	hostnames    *hostname.Table
	reviews      atomic.Pointer[reviewList]
	ballot       ballotProgress
	resources    []io.Closer
	cancel       context.CancelFunc
	goroutines   sync.WaitGroup

	reservations ledger.Reservations
}

// Start restores the authority from config.Directory and runs it until Close. It does not wait
// for the other authorities.
func Start(config Config) (*Authority, error) {
	if config.Genesis == nil || config.Directory == "" {
		return nil, errors.New("start authority: Genesis and Directory are required")
	}
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	ctx, cancel := context.WithCancel(context.Background())
	a := &Authority{
		config:    config,
		signer:    config.Secret.deriveSigner(),
		cookieKey: generateCookieKey(),
		tokenKey:  deriveTokenKey(config.Secret, config.Genesis.NetworkID()),
		claims:    newClaimQueue(&config.Genesis.Parameters),
		activity:  newActivityTable(config.Genesis.Parameters.GetInactivityTimeout()),
		hostnames: hostname.NewTable(net.DefaultResolver, config.Genesis.ListAuthorities(nil)),
		history:   newHistoryGuard(&config.Genesis.Parameters),
		cancel:    cancel,
	}
	a.key = record.GetPublicKey(a.signer.SigningKey)
	a.reviews.Store(new(reviewList))
	err := a.openResources(ctx)
	writer := &overviewWriter{Authority: a, retirements: a.config.Genesis.Retirements}
	if err == nil {
		err = writer.publishFirstOverview()
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("start authority: %w", err), a.Close())
	}
	a.goroutines.Go(func() { a.submitBatches(ctx) })
	a.goroutines.Go(func() { a.publishHeaders(ctx) })
	a.goroutines.Go(func() { a.publishLists(ctx) })
	a.goroutines.Go(func() { a.offers.sendQueuedOffers(ctx) })
	a.goroutines.Go(func() { a.reportHeaders(ctx) })
	a.goroutines.Go(func() { a.fetchReportedCohorts(ctx) })
	a.goroutines.Go(func() { a.reviewApprovals(ctx) })
	a.goroutines.Go(func() { writer.writeOverviews(ctx) })
	a.goroutines.Go(func() { a.logStalls(ctx) })
	a.goroutines.Go(func() { a.presence.sendProbes(ctx) })
	for range max(runtime.GOMAXPROCS(0)/2, 1) { // leaves cores for consensus and check-ins
		a.goroutines.Go(func() { a.verifySeatKeys(ctx) })
	}
	return a, nil
}

func (a *Authority) openResources(ctx context.Context) error {
	config := &a.config
	if err := (storage.OS{}).MkdirAll(config.Directory); err != nil {
		return err
	}
	lock, err := storage.LockDirectory(config.Directory)
	if err != nil {
		return err
	}
	a.resources = append(a.resources, lock)
	if err := prepareApprovals(config.Directory); err != nil {
		return err
	}
	config.Genesis = selectLatestGenesis(config.Genesis, config.Directory)
	if a.description, err = a.findDescription(ctx); err != nil {
		return err
	}
	return a.startServices(ctx)
}

func (a *Authority) startServices(ctx context.Context) error {
	config, self := &a.config, a.description
	listenAddress := a.resolvePeerListenAddress(ctx)
	mux := rpc.NewMux(config.Genesis.NetworkID())
	client, err := a.openEndpoint(config.Conn, listenAddress, mux)
	if err != nil {
		return err
	}
	probeClient, err := a.openEndpoint(config.ProbeConn, netip.AddrPortFrom(cmp.Or(config.ProbeHost, listenAddress.Addr()), 0), nil)
	if err != nil {
		return err
	}
	a.presence = newPresenceTable(config.Genesis, probeClient)
	a.runs = newRunTable(config.Genesis.Parameters.GetAbsenceTimeout())
	a.providerRuns = newRunTable(2 * config.Genesis.Parameters.GetProviderCheckInInterval())
	a.publisher = newPublisher(config.Genesis, client, mux, config.Logger)
	if err := a.publisher.loadActivation(config.Directory); err != nil {
		config.Logger.Warn("ignoring the stored activation header", "error", err)
	}
	a.offers = newOfferSender(client, a.publisher.resolver.Lists())
	a.engine, err = a.startEngine(consensus.Config{
		Genesis:            config.Genesis,
		SigningKey:         a.signer.SigningKey,
		ConsensusKey:       config.Secret.deriveConsensusKey(),
		Directory:          config.Directory,
		ListenAddress:      a.resolveListenAddress(ctx, self.ConsensusHost, self.ConsensusAddress),
		BootstrapAddresses: config.BootstrapAddresses,
		SnapshotInterval:   cmp.Or(config.SnapshotInterval, consensus.DefaultSnapshotInterval),
		Client:             client,
		Mux:                mux,
		Hostnames:          a.hostnames,
		Logger:             config.Logger,
	})
	if err != nil {
		return err
	}
	a.resources = append(a.resources, a.engine)
	a.reservations = ledger.NewReservations(&config.Genesis.Parameters, a.engine.ListVersion1Admissions())
	// Only a stored ledger can be a backup. Without one, the delay would follow the first header that is fetched.
	a.engine.ViewLedger(func(l *ledger.Ledger) { a.history.isConfirmed(l, time.Now()) })
	rpc.CheckIn.Handle(mux, a.handleCheckIn)
	rpc.SampledCheckIn.Handle(mux, a.handleSampledCheckIn)
	rpc.FindWithdrawal.Handle(mux, a.handleFindWithdrawal)
	rpc.ReportHeader.Handle(mux, a.handleReportHeader)
	rpc.HasHeader.Handle(mux, a.handleHasHeader)
	a.serveRelay(client, mux)
	introducer := introduction.NewServer(introduction.ServerConfig{
		Network: config.Genesis.NetworkID(), Key: a.signer.SigningKey, Now: time.Now, Resolver: a.publisher.resolver, Client: client, Mux: mux,
	})
	a.goroutines.Go(func() { introducer.Run(ctx) })
	clock.Serve(mux, config.Genesis.NetworkID(), a.signer.SigningKey, time.Now)
	config.Logger.Info("authority started", "key", a.key, "address", self.Address, "consensus_address", self.ConsensusAddress)
	return nil
}

// openEndpoint serves mux, which may be nil, on conn, or on a new socket at address if conn is nil.
func (a *Authority) openEndpoint(conn net.PacketConn, address netip.AddrPort, mux *rpc.Mux) (_ *rpc.Client, err error) {
	if conn == nil {
		if conn, err = transport.ListenUDP(address); err != nil {
			return nil, err
		}
	}
	config := transport.Config{Conn: conn}
	if mux != nil {
		config = transport.Config{Conn: conn, Handler: mux.Serve, GetProfile: mux.GetProfile, Secret: a.config.Secret.DeriveSigningKey()}
		config.HandlerCount = runtime.GOMAXPROCS(0)
		if _, makesSystemCalls := conn.(*net.UDPConn); makesSystemCalls {
			const handlersPerCore = 4 // A handler that is blocked at a mutex then leaves no core idle.
			config.HandlerCount *= handlersPerCore
			config.HasReplyWriter = true
		}
		if a.config.WrapHandler != nil {
			config.Handler = a.config.WrapHandler(mux.Serve)
		}
	}
	endpoint, err := transport.NewEndpoint(config)
	if err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	a.resources = append(a.resources, endpoint)
	if err := endpoint.CheckReceiveBuffer(); err != nil && mux != nil {
		a.config.Logger.Warn("socket buffer is small", "error", err)
	}
	network := a.hostnames.WrapNetwork(endpoint)
	if a.config.WrapNetwork != nil {
		network = a.config.WrapNetwork(network)
	}
	return rpc.NewClient(network, a.config.Genesis.NetworkID()), nil
}

// Close stops the authority and waits for its goroutines. Further calls do nothing.
func (a *Authority) Close() (err error) {
	a.cancel()
	a.goroutines.Wait()
	for _, resource := range slices.Backward(a.resources) {
		err = errors.Join(err, resource.Close())
	}
	a.resources = nil
	return err
}

// getResponsibilityRank returns the position of the authority at index in a rotation of authorities that subject selects.
func getResponsibilityRank(authorities epoch.AuthoritySet, index int, subject []byte) int {
	offset := int(crc32.ChecksumIEEE(subject) % uint32(len(authorities)))
	return (offset + index) % len(authorities)
}

// isPrimary reports whether the authority at index is among the f+1 that are first responsible for
// subject. It divides work that needs only one honest authority, or only f+1 votes.
func isPrimary(authorities epoch.AuthoritySet, index int, subject []byte) bool {
	return getResponsibilityRank(authorities, index, subject) < authorities.WeakQuorumSize()
}
