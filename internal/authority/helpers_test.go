package authority_test

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"log/slog"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"example.com/cohortnet/internal/authority"
	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
	"example.com/cohortnet/internal/node/discovery/enrollment"
	"example.com/cohortnet/internal/node/discovery/resolver"
)

const testTimeout = 90 * time.Second

func requireSuccess(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout=%s elapsed before %s", testTimeout, description)
		}
	}
}

func newTestContext(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	return ctx
}

// logBuffer collects log lines for a failed test. It accepts writes after the test has ended.
type logBuffer struct {
	mutex sync.Mutex
	text  []byte
}

func (b *logBuffer) Write(line []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.text = append(b.text, line...)
	return len(line), nil
}

func newFailureLogger(t testing.TB) *slog.Logger {
	buffer := &logBuffer{}
	t.Cleanup(func() {
		buffer.mutex.Lock()
		defer buffer.mutex.Unlock()
		if t.Failed() || testing.Verbose() {
			t.Logf("authority logs:\n%s", buffer.text)
		}
	})
	return slog.New(slog.NewTextHandler(buffer, nil))
}

// network is a set of real authorities on loopback sockets.
type network struct {
	t           testing.TB
	genesis     *epoch.Genesis
	configs     []authority.Config
	authorities []*authority.Authority
}

func newNetwork(t testing.TB, authorityCount int, configure func(*epoch.Parameters)) *network {
	parameters := epoch.LocalParameters()
	parameters.CohortSize, parameters.CohortCount, parameters.MinRosterSize, parameters.EpochDuration = 4, 2, 4, 8_000
	if configure != nil {
		configure(&parameters)
	}
	addresses, err := authority.FindLoopbackAddresses(authorityCount)
	requireSuccess(t, err)
	genesis, secrets, err := authority.GenerateNetwork(rand.Reader, t.Name(), parameters, addresses)
	requireSuccess(t, err)
	n := &network{t: t, genesis: genesis, authorities: make([]*authority.Authority, authorityCount)}
	logger := newFailureLogger(t)
	for index, secret := range secrets {
		n.configs = append(n.configs, authority.Config{
			Genesis: genesis, Secret: secret, Directory: t.TempDir(), SnapshotInterval: 8, Logger: logger.With("authority", index),
		})
	}
	return n
}

func (n *network) startAuthorities(indexes ...int) {
	for _, index := range indexes {
		authority, err := authority.Start(n.configs[index])
		requireSuccess(n.t, err)
		n.t.Cleanup(func() { requireSuccess(n.t, authority.Close()) })
		n.authorities[index] = authority
	}
}

func (n *network) stopAuthorities(indexes ...int) {
	for _, index := range indexes {
		requireSuccess(n.t, n.authorities[index].Close())
	}
}

// testPeer is an admission client with its own socket and resolver.
type testPeer struct {
	*enrollment.Client
	config   enrollment.Config
	endpoint *transport.Endpoint
	resolver *resolver.Resolver
	stop     func()

	mutex sync.Mutex
	seats map[uint64][]int // by generation
}

type peerOptions struct {
	invitation string
	isSeatless bool
	// isBehindNAT makes the peer ignore every socket that it has not contacted.
	isBehindNAT bool
	versions    *epoch.VersionRange
}

func (n *network) startPeer(options peerOptions) *testPeer {
	_, identityKey, err := ed25519.GenerateKey(nil)
	requireSuccess(n.t, err)
	conn, err := transport.ListenUDP(netip.MustParseAddrPort("127.0.0.1:0"))
	requireSuccess(n.t, err)
	p, mux := &testPeer{seats: make(map[uint64][]int)}, rpc.NewMux(n.genesis.NetworkID())
	p.endpoint, err = transport.NewEndpoint(transport.Config{Conn: conn, Handler: func(ctx context.Context, from netip.AddrPort, request []byte) []byte {
		if options.isBehindNAT && !slices.Contains(n.genesis.ListAuthorityAddresses(nil), from) {
			return nil
		}
		return mux.Serve(ctx, from, request)
	}})
	requireSuccess(n.t, err)
	p.config = enrollment.Config{
		Genesis: n.genesis, Client: rpc.NewClient(p.endpoint, n.genesis.NetworkID()), Mux: mux,
		IdentityKey: identityKey, Invitation: options.invitation, OnAnnouncement: p.recordAnnouncement, Versions: options.versions,
	}
	if !options.isSeatless {
		p.config.SeatKey = certificate.GenerateKey()
	}
	p.resolver = resolver.New(resolver.Config{Genesis: n.genesis, Now: time.Now, Client: p.config.Client, Mux: mux})
	p.config.Headers = p.resolver
	p.Client, err = enrollment.New(p.config)
	requireSuccess(n.t, err)

	ctx, cancel := context.WithCancel(n.t.Context())
	var running sync.WaitGroup
	running.Go(func() { p.Run(ctx) })
	p.stop = sync.OnceFunc(func() {
		cancel()
		running.Wait()
		requireSuccess(n.t, p.endpoint.Close())
	})
	n.t.Cleanup(p.stop)
	return p
}

func (n *network) startPeers(peerCount int) (peers []*testPeer) {
	for range peerCount {
		peers = append(peers, n.startPeer(peerOptions{}))
	}
	return peers
}

func (p *testPeer) recordAnnouncement(announcement *message.Announcement) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if header, err := p.resolver.AddHeader(announcement.Header); err == nil {
		p.seats[header.Generation] = announcement.Seats
	}
}

func (p *testPeer) getSeats(generation uint64) []int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.seats[generation]
}

func (p *testPeer) waitForHeader(t testing.TB, description string, matches func(*epoch.Header) bool) (header *epoch.Header) {
	t.Helper()
	waitUntil(t, description, func() bool {
		header = p.resolver.GetLatestHeader()
		return header != nil && matches(header)
	})
	return header
}

func (p *testPeer) waitForGeneration(t testing.TB, generation uint64) *epoch.Header {
	t.Helper()
	return p.waitForHeader(t, "the next generation was announced", func(h *epoch.Header) bool { return h.Generation >= generation })
}

// newEntry returns a record of p with a ticket from the directory.
func (p *testPeer) newEntry(t testing.TB, topic record.TopicID) snapshot.Entry {
	t.Helper()
	ticket, err := p.RequestTicket(newTestContext(t), topic, epoch.CountUnits(0, p.config.Genesis.Parameters.MinLease))
	requireSuccess(t, err)
	now := time.Now().UnixMilli()
	signed, err := record.Sign(p.config.IdentityKey, record.Content{
		Network: p.config.Genesis.NetworkID(), Topic: topic, IssuedAt: now, ExpiresAt: now + p.config.Genesis.Parameters.MinLease,
	})
	requireSuccess(t, err)
	return snapshot.Entry{Record: signed, Ticket: codec.Encode(ticket)}
}
