package rpc_test

import (
	"testing"
	"time"

	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
)

// A handler returns this error of transport.LowerClass. A client that took it for a rejection would ask the next server without a pause.
func TestRefusalByTheTransportReachesTheClientAsOverload(t *testing.T) {
	if _, err := echo.DecodeResponse(rpc.EncodeError(&transport.OverloadError{RetryAfter: time.Second})); !rpc.IsOverload(err) {
		t.Errorf("error=%v, expected an overload", err)
	}
}
