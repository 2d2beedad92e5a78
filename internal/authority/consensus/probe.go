package consensus

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	cometkey "github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/p2p/conn"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/hostname"
	"example.com/cohortnet/internal/network/rpc"
)

// addressSearchTimeout covers a connection and its handshake. A slower lookup of the name serves the next search.
const addressSearchTimeout = 5 * time.Second

// ProbeQuorum reports whether more than two thirds of authorities could decide a block.
func (e *Engine) ProbeQuorum(ctx context.Context, authorities epoch.AuthoritySet) bool {
	e.config.Hostnames.AddAuthorities(authorities)
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithTimeout(ctx, offerTimeout)
	defer cancel()
	ownKey, isRunning := record.GetPublicKey(e.config.SigningKey), make(chan bool, len(authorities))
	for _, authority := range authorities {
		calls.Go(func() {
			isRunning <- authority.Key == ownKey || e.probePeerPort(ctx, authority) && e.probeConsensusPort(ctx, authority)
		})
	}
	runningCount := 0
	for range authorities {
		if <-isRunning {
			runningCount++
		}
		if runningCount == authorities.QuorumSize() {
			return true
		}
	}
	return false
}

// probePeerPort reports whether authority answers over UDP, and runs a release that can follow the ledger.
func (e *Engine) probePeerPort(ctx context.Context, authority epoch.Authority) bool {
	// A release of version 2 lacks this method. It ignores a header of version 1 with generation 0.
	_, err := rpc.ReportHeader.Call(ctx, e.config.Client, authority.Address, &epoch.SignedHeader{Header: epoch.Header{ProtocolVersion: 1}})
	return err == nil
}

// probeConsensusPort reports whether the holder of authority's consensus key is connected, or accepts a connection.
func (e *Engine) probeConsensusPort(ctx context.Context, authority epoch.Authority) bool {
	running := e.node.Load()
	if running != nil && slices.Contains(e.getAuthorities(), authority) && running.Switch().Peers().Has(getNodeID(authority)) {
		return true
	}
	_, err := findConsensusAddress(ctx, hostname.NewTarget(net.DefaultResolver, authority.ConsensusHost, authority.ConsensusAddress), authority.ConsensusKey)
	return err == nil
}

// findConsensusAddress returns an address of target at which the holder of key accepts a connection.
func findConsensusAddress(ctx context.Context, target *hostname.Target, key record.PublicKey) (netip.AddrPort, error) {
	ctx, cancel := context.WithTimeout(ctx, addressSearchTimeout)
	defer cancel()
	return target.FindAddress(ctx, func(ctx context.Context, address netip.AddrPort) error {
		socket, err := new(net.Dialer).DialContext(ctx, "tcp", address.String())
		if err == nil && !provesKey(ctx, socket, key) {
			return fmt.Errorf("address=%s does not prove the consensus key", address)
		}
		return err
	})
}

// provesKey reports whether the other end of socket, which it closes, completes CometBFT's handshake with key.
func provesKey(ctx context.Context, socket net.Conn, key record.PublicKey) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	secret, err := conn.MakeSecretConnection(socket, cometkey.GenPrivKey())
	return err == nil && bytes.Equal(secret.RemotePubKey().Bytes(), key[:])
}
