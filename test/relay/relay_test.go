package relay

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"testing"

	"example.com/cohortnet"
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/frontend/httpapi"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
	"example.com/cohortnet/internal/node"
	"example.com/cohortnet/internal/node/relay"
	"example.com/cohortnet/internal/testing/fixture"
	"example.com/cohortnet/internal/testing/testnet"
)

const (
	topic    = "relayed"
	apiToken = "0123456789abcdef"
)

func must[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

type testNetwork struct {
	*testnet.Network
	cohort     *epoch.Cohort
	providerID string
	// log and directory are those of Peers[0].
	log       logBuffer
	directory string
}

func TestNetwork(t *testing.T) {
	n := &testNetwork{}
	n.Network = testnet.Start(t, testnet.Options{
		PeerCount:  4,
		Parameters: func(p *epoch.Parameters) { p.CohortSize, p.CohortCount = 4, 1 },
		Configure: func(index int, config *node.Config) {
			if index == 0 {
				config.Logger = n.log.newLogger()
				n.directory = config.Directory
			}
		},
	})
	n.providerID = n.AddProviders(topic, 1)[0].FormatID()
	resolver := n.Peers[0].Resolver()
	n.cohort = must(resolver.GetCohort(t.Context(), resolver.GetLatestHeader(), 0))

	t.Run("one honest HTTP relay suffices", n.testLyingHTTPRelays)
	t.Run("a private network requires the token", n.testToken)
	t.Run("only reads of the network are forwarded", n.testRefusals)
	t.Run("a client exhausts only its own budget", n.testBudget)
	t.Run("an unvalidated source is not relayed", n.testUnvalidatedSource)
	t.Run("a bridge refuses a forged acknowledgement", n.testForgedAcknowledgement)
	t.Run("a forged record is not forwarded", n.testForgedRecord)
	t.Run("an invalid response is logged with its peer ID", n.testInvalidResponse)
	t.Run("a signed invalid message is kept", n.testEvidence)
}

func (n *testNetwork) getCohortID() epoch.CohortID {
	return n.Peers[0].Resolver().GetLatestHeader().GetCohortID(0)
}

func startServer(t *testing.T, handler http.HandlerFunc) (url string) {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server.URL
}

func (n *testNetwork) newRelayHandler(t *testing.T, token string) http.HandlerFunc {
	return httpapi.NewHandler(t.Context(), httpapi.Config{Peer: n.AddSeeker(), Access: httpapi.Access{Token: token}}).ServeHTTP
}

func (n *testNetwork) testLyingHTTPRelays(t *testing.T) {
	honest := n.newRelayHandler(t, "")
	withholding := func(_ http.ResponseWriter, request *http.Request) {
		must(io.ReadAll(request.Body))
		<-request.Context().Done()
	}
	corrupting := func(writer http.ResponseWriter, request *http.Request) {
		recorder := httptest.NewRecorder()
		honest(recorder, request)
		must(writer.Write(corruptFrame(recorder.Body.Bytes())))
	}
	client := must(cohortnet.New(cohortnet.Config{
		Genesis: n.Genesis, Mode: cohortnet.ModeSeek,
		RelayURLs: []string{startServer(t, withholding), startServer(t, corrupting), startServer(t, honest)},
	}))
	defer func() { must(0, client.Close()) }()
	testnet.WaitForSuccess(t, func() error {
		result, err := client.Sample(t.Context(), topic, cohortnet.SampleOptions{Count: 5})
		if err == nil && (len(result.Providers) != 1 || result.Providers[0].ID() != n.providerID) {
			return errors.New("the sample does not consist of the provider")
		}
		return err
	})
	if traffic := client.Status().Traffic; traffic != (transport.Statistics{}) {
		t.Errorf("UDP traffic=%+v, expected none", traffic)
	}
}

func (n *testNetwork) testToken(t *testing.T) {
	url := startServer(t, n.newRelayHandler(t, apiToken))
	for url, isAllowed := range map[string]bool{url: false, strings.Replace(url, "//", "//:"+apiToken+"@", 1): true} {
		network := must(relay.NewHTTPNetwork([]string{url}, &relay.Selector{}, relay.NewHTTPClient().Post))
		_, err := rpc.GetTimestamp.Call(t.Context(), rpc.NewClient(network, n.Genesis.NetworkID()), n.Genesis.Authorities[0].Address, &message.TimestampRequest{})
		if (err == nil) != isAllowed {
			t.Errorf("url=%s: error=%v, expected isAllowed=%t", url, err, isAllowed)
		}
	}
}

func (n *testNetwork) encodeRead() []byte {
	return rpc.GetTimestamp.EncodeRequest(n.Peers[0].Client(), &message.TimestampRequest{})
}

func (n *testNetwork) testRefusals(t *testing.T) {
	outsider := must(net.ListenPacket("udp", "127.0.0.1:0"))
	defer func() { must(0, outsider.Close()) }()
	peer, member, read := n.Peers[0], n.Peers[1].Address(), n.encodeRead()
	for name, c := range map[string]struct {
		destination netip.AddrPort
		frame       []byte
		expected    error
	}{
		"read":          {member, read, nil},
		"outsider":      {transport.ConvertAddress(outsider.LocalAddr()), read, rpc.ErrRejected},
		"submit":        {member, rpc.Submit.EncodeRequest(peer.Client(), &message.SubmitRequest{}), rpc.ErrRejected},
		"check-in":      {n.Genesis.Authorities[0].Address, rpc.CheckIn.EncodeRequest(peer.Client(), &message.CheckInRequest{}), rpc.ErrRejected},
		"nested relay":  {member, rpc.Relay.EncodeRequest(peer.Client(), &message.RelayRequest{Destination: member, Frame: read}), rpc.ErrRejected},
		"empty":         {member, nil, rpc.ErrRejected},
		"truncated":     {member, read[:len(read)-1], codec.ErrMalformed},
		"other network": {member, rpc.GetTimestamp.EncodeRequest(rpc.NewClient(nil, record.NetworkID{1}), &message.TimestampRequest{}), rpc.ErrWrongNetwork},
	} {
		if _, err := peer.Forwarder().ForwardRead(t.Context(), member, c.destination, c.frame); !errors.Is(err, c.expected) {
			t.Errorf("%s: error=%v, expected %v", name, err, c.expected)
		}
	}
}

func (n *testNetwork) testBudget(t *testing.T) {
	forward := func(source string, frame []byte) error {
		_, err := n.Peers[1].Forwarder().ForwardRead(t.Context(), netip.MustParseAddrPort(source), n.Peers[0].Address(), frame)
		return err
	}
	var err error
	for range 100 {
		if err = forward("127.0.0.2:0", make([]byte, rpc.MaxRelayedRequestLength)); rpc.IsOverload(err) {
			break
		}
	}
	if otherErr := forward("127.0.0.3:0", n.encodeRead()); !rpc.IsOverload(err) || otherErr != nil {
		t.Errorf("error=%v, error of another client=%v, expected an overload and nil", err, otherErr)
	}
}

func (n *testNetwork) testUnvalidatedSource(t *testing.T) {
	mux := rpc.NewMux(n.Genesis.NetworkID())
	n.Peers[0].Forwarder().ServeBridges(mux)
	request := rpc.Relay.EncodeRequest(n.Peers[0].Client(), &message.RelayRequest{Destination: n.Peers[1].Address(), Frame: n.encodeRead()})
	frame := mux.Serve(t.Context(), netip.MustParseAddrPort("[::1]:1"), request)
	if response := must(rpc.Relay.DecodeResponse(frame)); !response.NeedsToken || len(frame) > len(request) {
		t.Errorf("response=%+v, expected only a request for a token", response)
	}
}

// newBridgeClient returns the client of a host that has no IPv4 route and knows one relay.
func (n *testNetwork) newBridgeClient(network transport.Network, relayAddress netip.AddrPort) *rpc.Client {
	bridge := relay.NewBridge(relay.BridgeConfig{
		NetworkID: n.Genesis.NetworkID(), Network: network, FindCohort: func(epoch.CohortID) *epoch.Cohort { return n.cohort },
		EntryConfig: relay.EntryConfig{
			HasRoute:           func(to netip.AddrPort) bool { return to.Addr().Is6() },
			GetAuthorities:     func() epoch.AuthoritySet { return n.Genesis.Authorities },
			ListBootstrapPeers: func() []netip.AddrPort { return []netip.AddrPort{relayAddress} },
		},
	}, &relay.Selector{})
	return rpc.NewClient(bridge, n.Genesis.NetworkID())
}

// forgingRelay answers every relayed request from a mux of its own.
type forgingRelay struct {
	transport.Network
	mux *rpc.Mux
}

func (r forgingRelay) Call(ctx context.Context, to netip.AddrPort, frame []byte) ([]byte, error) {
	response := r.mux.Serve(ctx, to, must(rpc.Relay.DecodeRequest(frame)).Frame)
	return rpc.Relay.EncodeResponse(&message.RelayResponse{Frame: response}), nil
}

func (n *testNetwork) testForgedAcknowledgement(t *testing.T) {
	mux, liar := rpc.NewMux(n.Genesis.NetworkID()), n.Peers[0]
	relay.ServeMember(mux, n.Genesis, liar.Keys().Identity, 1)
	rpc.Submit.Handle(mux, func(context.Context, netip.AddrPort, *message.SubmitRequest) (*message.SubmitResponse, error) {
		return &message.SubmitResponse{}, nil
	})
	client := n.newBridgeClient(forgingRelay{mux: mux}, netip.MustParseAddrPort("[::1]:1"))
	for _, member := range n.cohort.Members {
		expected := record.ErrInvalidSignature
		if member.IdentityKey == liar.ID() {
			expected = nil
		}
		if _, err := rpc.Submit.Call(t.Context(), client, member.Address, &message.SubmitRequest{IsEscalated: true}); !errors.Is(err, expected) {
			t.Errorf("member=%s: error=%v, expected %v", member.IdentityKey, err, expected)
		}
	}
}

func (n *testNetwork) testForgedRecord(t *testing.T) {
	conn, err := transport.ListenUDP(netip.MustParseAddrPort("[::1]:0"))
	if err != nil {
		t.Skipf("requires an IPv6 loopback address: %v", err)
	}
	endpoint := must(transport.NewEndpoint(transport.Config{Conn: conn}))
	defer func() { must(0, endpoint.Close()) }()
	dualStack := n.AddPeer(func(config *node.Config) { config.ListenAddress = ":0" })
	must(0, dualStack.WaitReady(testnet.NewContext(t)))
	client := n.newBridgeClient(endpoint, netip.AddrPortFrom(netip.IPv6Loopback(), dualStack.Address().Port()))
	member := n.cohort.Members[0].Address
	testnet.WaitForSuccess(t, func() error {
		_, err := rpc.GetTimestamp.Call(t.Context(), client, member, &message.TimestampRequest{})
		return err
	})
	// Only the relay can see this fault. A member would first report that it has no seat in the cohort.
	entry := fixture.NewDirectory().NewEntry(0, record.TopicID{}, dualStack.Now().UnixMilli(), 60_000)
	submit := &message.SubmitRequest{Cohort: epoch.CohortID{Index: 1}, Registration: entry.Registration()}
	if _, err := rpc.Submit.Call(t.Context(), client, member, submit); !errors.Is(err, rpc.ErrRejected) {
		t.Errorf("error=%v, expected %v", err, rpc.ErrRejected)
	}
}
