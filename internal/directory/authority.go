// Package directory runs one of the 3f+1 authorities that admit peers and assign them to cohorts.
//
// An authority verifies what peers send it, submits what it saw in batches, and publishes the
// headers that result. Package ledger decides, package consensus replicates and package beacon
// supplies the seeds. Up to f authorities may lie or stop. Authorities hold no provider records, and
// lookups and renewals continue without them until the latest header expires.
package directory

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"time"

	"example.com/cohortnet/internal/directory/consensus"
	"example.com/cohortnet/internal/directory/ledger"
	"example.com/cohortnet/internal/epoch"
	"example.com/cohortnet/internal/record"
	"example.com/cohortnet/internal/store"
	"example.com/cohortnet/internal/transport"
	"example.com/cohortnet/internal/wire"
)

// maxLedgerAge is the age of the latest block above which an authority grants and submits nothing
// on behalf of peers, because it is catching up or has no quorum.
const maxLedgerAge = 30 * time.Second

// Config configures an Authority. Genesis, Secret and Directory are required.
type Config struct {
	Genesis   *epoch.Genesis
	Secret    Secret
	Directory string
	// ListenHost is the local IP address of all sockets. The default is the authority's public one.
	ListenHost netip.Addr
	// BootstrapAddresses are UDP addresses of current authorities. A successor needs one if no
	// authority of the genesis remains.
	BootstrapAddresses []netip.AddrPort
	Logger             *slog.Logger

	// Conn replaces the UDP socket for peers. Close closes it.
	Conn net.PacketConn
	// ProbeConn replaces the UDP socket that sends probes, which no peer contacts first. Close closes it.
	ProbeConn net.PacketConn
	// SnapshotInterval replaces consensus.DefaultSnapshotInterval. All authorities must use the same.
	SnapshotInterval int64
	// WrapHandler, WrapNetwork and RewriteBatch let a test alter what the authority answers, sends and submits.
	WrapHandler  func(transport.Handler) transport.Handler
	WrapNetwork  func(transport.Network) transport.Network
	RewriteBatch func(*ledger.Batch)
}

// Authority is a running authority.
type Authority struct {
	config     Config
	signer     *ledger.Signer
	key        record.PublicKey
	cookieKey  cookieKey
	engine     *consensus.Engine
	claims     *claimQueue
	presence   *presenceTable
	reports    *reportQueue
	publisher  *publisher
	resources  []io.Closer
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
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
		claims:    newClaimQueue(&config.Genesis.Parameters),
		reports:   newReportQueue(),
		cancel:    cancel,
	}
	a.key = record.GetPublicKey(a.signer.SigningKey)
	if err := a.openResources(); err != nil {
		return nil, errors.Join(fmt.Errorf("start authority: %w", err), a.Close())
	}
	a.goroutines.Go(func() { a.submitBatches(ctx) })
	a.goroutines.Go(func() { a.publishHeaders(ctx) })
	a.goroutines.Go(func() { a.presence.sendProbes(ctx) })
	for range max(runtime.GOMAXPROCS(0)/4, 1) { // leaves cores for consensus and check-ins
		a.goroutines.Go(func() { a.claims.verifySeatKeys(ctx) })
	}
	return a, nil
}

func (a *Authority) openResources() error {
	config := &a.config
	self, err := a.findDescription()
	if err != nil {
		return err
	}
	if err := (store.OS{}).MkdirAll(config.Directory); err != nil {
		return err
	}
	lock, err := store.LockDirectory(config.Directory)
	if err != nil {
		return err
	}
	a.resources = append(a.resources, lock)

	mux := wire.NewMux(config.Genesis.NetworkID())
	client, err := a.openEndpoint(config.Conn, self.Address, mux.Serve)
	if err != nil {
		return err
	}
	probeClient, err := a.openEndpoint(config.ProbeConn, netip.AddrPortFrom(self.Address.Addr(), 0), nil)
	if err != nil {
		return err
	}
	a.presence = newPresenceTable(config.Genesis, probeClient)
	a.publisher = newPublisher(config.Genesis, client, mux, config.Logger)
	a.engine, err = consensus.Start(consensus.Config{
		Genesis:            config.Genesis,
		SigningKey:         a.signer.SigningKey,
		ConsensusKey:       config.Secret.deriveConsensusKey(),
		Directory:          config.Directory,
		ListenAddress:      a.getListenAddress(self.ConsensusAddress),
		BootstrapAddresses: config.BootstrapAddresses,
		SnapshotInterval:   cmp.Or(config.SnapshotInterval, consensus.DefaultSnapshotInterval),
		Client:             client,
		Mux:                mux,
		Logger:             config.Logger,
	})
	if err != nil {
		return err
	}
	a.resources = append(a.resources, a.engine)
	wire.CheckIn.Handle(mux, a.handleCheckIn)
	wire.ReportShard.Handle(mux, a.handleReport)
	return nil
}

// findDescription returns the authority's entry in the genesis, or that of a successor in its directory.
func (a *Authority) findDescription() (epoch.Authority, error) {
	authorities := epoch.AuthoritySet(a.config.Genesis.Authorities)
	if err := ledger.ValidateAuthorities(authorities); err != nil {
		return epoch.Authority{}, err
	}
	if index := authorities.FindIndex(a.key); index >= 0 {
		return authorities[index], nil
	}
	self, err := LoadDescription(GetDescriptionPath(a.config.Directory))
	if err != nil {
		return self, fmt.Errorf("key=%s is not an authority of the genesis: %w", a.key, err)
	}
	a.config.Logger.Info("key is not in the genesis; it takes part only as an approved successor", "key", a.key)
	return self, nil
}

func (a *Authority) getListenAddress(public netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(cmp.Or(a.config.ListenHost, public.Addr()), public.Port())
}

// openEndpoint serves handler on conn, or on a new socket for the public address if conn is nil.
func (a *Authority) openEndpoint(conn net.PacketConn, public netip.AddrPort, handler transport.Handler) (_ *wire.Client, err error) {
	if conn == nil {
		if conn, err = transport.ListenUDP(a.getListenAddress(public)); err != nil {
			return nil, err
		}
	}
	if handler != nil && a.config.WrapHandler != nil {
		handler = a.config.WrapHandler(handler)
	}
	endpoint, err := transport.NewEndpoint(transport.Config{Conn: conn, Handler: handler})
	if err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	a.resources = append(a.resources, endpoint)
	var network transport.Network = endpoint
	if a.config.WrapNetwork != nil {
		network = a.config.WrapNetwork(network)
	}
	return wire.NewClient(network, a.config.Genesis.NetworkID()), nil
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

// Status summarizes an authority's ledger.
type Status struct {
	// Index is the authority's index, or -1 if it has been replaced or is not yet a successor.
	Index int `json:"index"`
	// Current reports whether the latest block is recent.
	Current bool  `json:"current"`
	Height  int64 `json:"height"`
	// Generation and Epoch are those of the latest signed header, or 0.
	Generation uint64 `json:"generation"`
	Epoch      uint64 `json:"epoch"`
	// MemberCount is the number of admitted keys, and RosterSize the number that can hold seats.
	MemberCount int `json:"member_count"`
	RosterSize  int `json:"roster_size"`
}

// Status returns the current status.
func (a *Authority) Status() (status Status) {
	a.engine.ViewLedger(func(l *ledger.Ledger) {
		status = Status{
			Index: a.signer.FindIndex(l), Current: isCurrent(l), Height: l.Height(), MemberCount: l.MemberCount(), RosterSize: l.RosterSize(),
		}
		if header := l.GetLatestHeader(); header != nil {
			status.Generation, status.Epoch = header.Generation, header.Epoch
		}
	})
	return status
}

func isCurrent(l *ledger.Ledger) bool { return time.Since(time.UnixMilli(l.Time())) < maxLedgerAge }
