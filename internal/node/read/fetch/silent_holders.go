package fetch

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"sync"

	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/network/transport"
)

// The engine penalizes a silent server only once another has answered the same request, so after a failed
// pass the silent holders still have the best ranks. See journal/shared-servers-under-load.md.

// silentHoldersError is the failure of askHolders. The calls to servers timed out or were canceled.
type silentHoldersError struct {
	error
	servers []netip.AddrPort
}

func (e *silentHoldersError) Unwrap() error { return e.error }

// recordSilentServers returns call, which appends to servers each one that has not answered. Read servers after all calls have returned.
func recordSilentServers[Response any](call request.Call[Response], servers *[]netip.AddrPort) request.Call[Response] {
	var mutex sync.Mutex
	return func(ctx context.Context, server netip.AddrPort) (Response, error) {
		response, err := call(ctx, server)
		if err != nil && (ctx.Err() != nil || errors.Is(err, transport.ErrTimeout)) {
			mutex.Lock()
			defer mutex.Unlock()
			*servers = append(*servers, server)
		}
		return response, err
	}
}

// withHolderError returns e for the members, after askHolders has failed with holderErr.
func (e exchange[Response]) withHolderError(holderErr error) exchange[Response] {
	if failure, found := errors.AsType[*silentHoldersError](holderErr); found {
		e.silentHolders = failure.servers
	}
	return e
}

// splitSilentMembers divides members into those that are not in e.silentHolders and those that are. It keeps their order.
func (e exchange[Response]) splitSilentMembers(members []netip.AddrPort) (others, silent []netip.AddrPort) {
	if len(e.silentHolders) == 0 {
		return members, nil
	}
	for _, member := range members {
		if slices.Contains(e.silentHolders, member) {
			silent = append(silent, member)
		} else {
			others = append(others, member)
		}
	}
	return others, silent
}
