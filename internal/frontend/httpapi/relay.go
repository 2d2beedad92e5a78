package httpapi

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/netip"

	"example.com/cohortnet/internal/frontend/api"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node/relay"
)

const (
	relayPattern          = "POST " + relay.HTTPPath + "{destination}"
	relayPreflightPattern = "OPTIONS " + relay.HTTPPath + "{destination}"
)

// newRelayHandler needs no token in a public network, where anyone can send the same requests over UDP.
func newRelayHandler(config Config) http.Handler {
	handler := relayHandler{config.Peer.Forwarder()}
	if config.Peer.Genesis().Parameters.AllowPrivateAddresses {
		return config.requireToken(handler)
	}
	return handler
}

type relayHandler struct{ forwarder *relay.Forwarder }

func (h relayHandler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	source, sourceErr := netip.ParseAddrPort(request.RemoteAddr)
	destination, destinationErr := netip.ParseAddrPort(request.PathValue("destination"))
	frame, bodyErr := io.ReadAll(http.MaxBytesReader(writer, request.Body, rpc.MaxRelayedRequestLength))
	if err := errors.Join(sourceErr, destinationErr, bodyErr); err != nil {
		writeError(writer, api.NewError(api.StatusInvalid, "expected an ip:port and a body of at most %d bytes: %.200v", rpc.MaxRelayedRequestLength, err))
		return
	}
	// Without the port, a private host gains no budget by reconnecting. Without cancellation, it pays for
	// a response that it abandons.
	response, err := h.forwarder.ForwardRead(context.WithoutCancel(request.Context()), netip.AddrPortFrom(source.Addr(), 0), destination, frame)
	if err != nil {
		response = rpc.EncodeError(err)
	}
	writer.Header().Set("Content-Type", "application/octet-stream")
	_, _ = writer.Write(response) // fails only if the client has disconnected
}
