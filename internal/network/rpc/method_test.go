package rpc_test

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"strings"
	"testing"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
)

var echo = rpc.Method[string, string]{Kind: 200, Name: "echo", MaxRequestLength: 16}

// muxNetwork is a transport.Network that passes every request to one mux.
type muxNetwork struct{ mux *rpc.Mux }

func (n muxNetwork) Call(ctx context.Context, to netip.AddrPort, request []byte) ([]byte, error) {
	return n.mux.Serve(ctx, to, request), nil
}

func (n muxNetwork) CallStream(ctx context.Context, to netip.AddrPort, request []byte) ([]byte, error) {
	return n.Call(ctx, to, request)
}

func (muxNetwork) Send(netip.AddrPort, []byte, transport.Class) {}

func newEchoServer(handlerError error) (*rpc.Mux, *rpc.Client) {
	mux := rpc.NewMux(record.NetworkID{1})
	echo.Handle(mux, func(_ context.Context, _ netip.AddrPort, request *string) (*string, error) {
		return request, handlerError
	})
	return mux, rpc.NewClient(muxNetwork{mux}, record.NetworkID{1})
}

func TestCallReturnsResponse(t *testing.T) {
	_, client := newEchoServer(nil)
	if response, err := echo.Call(t.Context(), client, netip.AddrPort{}, new("hello")); err != nil || *response != "hello" {
		t.Errorf("Call = %v, %v", response, err)
	}
}

func TestHandlerErrorArrivesBoundedAndQuoted(t *testing.T) {
	for _, sentinel := range []error{rpc.ErrRejected, rpc.ErrUnavailable, rpc.ErrOverloaded, rpc.ErrWrongNetwork, codec.ErrMalformed} {
		_, client := newEchoServer(fmt.Errorf("%w: \x1b[2J%s", sentinel, strings.Repeat("x", 10_000)))
		_, err := echo.CallStream(t.Context(), client, netip.AddrPort{}, new(""))
		if !errors.Is(err, sentinel) || len(err.Error()) > 512 || strings.Contains(err.Error(), "\x1b") {
			t.Errorf("CallStream = %q, expected a short, escaped %v", err, sentinel)
		}
	}
}

func TestMuxRefusesInvalidFrames(t *testing.T) {
	mux, client := newEchoServer(nil)
	valid := echo.EncodeRequest(client, new("hello"))
	for name, test := range map[string]struct {
		frame    []byte
		expected error
	}{
		"empty":           {nil, codec.ErrMalformed},
		"another version": {append([]byte{rpc.Version + 1}, valid[1:]...), codec.ErrMalformed},
		"truncated":       {valid[:len(valid)-1], codec.ErrMalformed},
		"too long":        {echo.EncodeRequest(client, new(strings.Repeat("x", echo.MaxRequestLength))), codec.ErrMalformed},
		"another network": {echo.EncodeRequest(rpc.NewClient(nil, record.NetworkID{2}), new("")), rpc.ErrWrongNetwork},
		"no handler":      {rpc.Pin.EncodeRequest(client, &message.PinRequest{}), rpc.ErrUnavailable},
	} {
		if _, err := echo.DecodeResponse(mux.Serve(t.Context(), netip.AddrPort{}, test.frame)); !errors.Is(err, test.expected) {
			t.Errorf("%s: response = %v, expected %v", name, err, test.expected)
		}
	}
	if count := mux.MalformedCount(); count != 4 {
		t.Errorf("MalformedCount = %d, expected 4", count)
	}
}
