package httpapi

import (
	"net"
	"net/http"
	"os"
	"strings"
	"syscall"
	"testing"

	"example.com/cohortnet/internal/frontend/api"
	"example.com/cohortnet/internal/network/socketowner"
	"example.com/cohortnet/internal/testing/testnet"
)

// writeRequests are malformed, so a request that passes the access check gets 400 at once.
var writeRequests = []string{
	"PUT /v1/topics/a/registration {", "PATCH /v1/topics/a/registration {", "DELETE /v1/topics/a/registration?x=1", "POST /v1/identity/proofs {",
}

func (s *testServer) sendWrites(t *testing.T, header string, expectedCode int, expectedText string) {
	t.Helper()
	for _, request := range writeRequests {
		s.send(t, exchange{request, header, expectedCode, expectedText})
	}
}

// connectAs returns s with a client whose sockets belong to userID.
func (s *testServer) connectAs(t *testing.T, userID int) *testServer {
	if os.Geteuid() != rootUserID || !socketowner.IsSupported() {
		t.Skip("only root can give a socket to another user")
	}
	dialer := &net.Dialer{Control: func(_, _ string, socket syscall.RawConn) (err error) {
		_ = socket.Control(func(descriptor uintptr) { err = syscall.Fchown(int(descriptor), userID, -1) })
		return err
	}}
	client := must(NewClient(s.url, ""))
	client.httpClient.Transport = &http.Transport{DialContext: dialer.DialContext, DisableKeepAlives: true}
	return &testServer{Client: client, url: s.url}
}

func TestOnlyPermittedUsersWriteWithoutAToken(t *testing.T) {
	t.Parallel()
	const otherUserID, listedUserID = 4321, 4322
	node := testnet.New(t, testnet.Options{PeerCount: 1}).Peers[0]
	server := startServer(t, Config{Peer: node, Access: Access{WriterUserIDs: []int{listedUserID}}})
	other := server.connectAs(t, otherUserID)
	server.sendWrites(t, "", 400, "invalid")
	server.connectAs(t, listedUserID).sendWrites(t, "", 400, "invalid")
	other.sendWrites(t, "", 403, "uid=4321")
	other.sendWrites(t, "Authorization: Bearer ", 403, "--api-token-file")
	other.sendAll(t, []exchange{
		{"GET /v1/status", "", 200, "network_id"},
		{"GET /v1/topics/a/registration", "", 404, "not_found"},
		{"POST /v1/draws {", "", 400, "invalid"},
		{"POST /v1/verifications {", "", 400, "invalid"},
		{"POST /v1/identity/verifications {", "", 400, "invalid"},
	})
	if _, err := other.Advertise(t.Context(), "a", api.Advertisement{}); api.ClassifyError(err).Status != api.StatusDenied || len(node.Status().Registrations) > 0 {
		t.Errorf("err=%v, registrations=%v, expected a denial without an effect", err, node.Status().Registrations)
	}
	startServer(t, Config{Peer: node, Access: Access{Token: testToken}}).connectAs(t, otherUserID).sendWrites(t, "Authorization: Bearer "+testToken, 400, "invalid")
}

func TestProxyDoesNotLendItsUserToAClient(t *testing.T) {
	t.Parallel()
	server := startServer(t, Config{Peer: testnet.New(t, testnet.Options{PeerCount: 1}).Peers[0]})
	for _, header := range []string{"X-Forwarded-For: 127.0.0.1", "Forwarded: for=192.0.2.1", "Via: 1.1 proxy", "X-Real-Ip: 192.0.2.1"} {
		server.sendWrites(t, header, 403, "proxy")
		server.send(t, exchange{"GET /v1/status", header, 200, "network_id"})
	}
}

// opaqueListener hides the sockets of its connections, as a kernel without sock_diag does.
type opaqueListener struct{ net.Listener }

func (l opaqueListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return struct{ net.Conn }{connection}, err
}

func TestUserTokenReplacesAnUnknownOwner(t *testing.T) {
	t.Setenv("XDG_CONFIG_HOME", t.TempDir())
	listener, config := must(net.Listen("tcp", "127.0.0.1:0")), Config{Peer: testnet.New(t, testnet.Options{PeerCount: 1}).Peers[0]}
	path := must(config.createUserToken(listener.Addr()))
	server := serveListener(t, opaqueListener{listener}, config)
	server.sendWrites(t, "", 403, "--api-token-file")
	server.sendWrites(t, "Authorization: Bearer "+testToken, 403, "unknown")
	if mode := must(os.Stat(path)).Mode(); mode != 0o600 {
		t.Errorf("mode=%v, expected a file that only its user reads", mode)
	}
	for _, url := range []string{server.url, strings.Replace(server.url, "127.0.0.1", "localhost", 1)} {
		if _, err := must(NewClient(url, "")).Advertise(t.Context(), "a", api.Advertisement{Tags: []string{""}}); api.ClassifyError(err).Status != api.StatusInvalid {
			t.Errorf("url=%s: err=%v, expected the validation of the request", url, err)
		}
	}
}
