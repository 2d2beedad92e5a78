package main

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
	"example.com/cohortnet/internal/node/discovery/resolver"
)

const headerPollInterval = time.Second

// startHeaderCache creates the one cache of the process. Real peers get their headers from each other, which costs no authority anything.
func (p *population) startHeaderCache(ctx context.Context) error {
	conn, err := transport.ListenUDP(netip.MustParseAddrPort("127.0.0.1:0"))
	if err != nil {
		return err
	}
	endpoint, err := transport.NewEndpoint(transport.Config{Conn: conn})
	if err != nil {
		return errors.Join(err, conn.Close())
	}
	genesis := p.task.Genesis
	p.headers = resolver.New(resolver.Config{Genesis: genesis, Now: time.Now, Client: rpc.NewClient(endpoint, genesis.NetworkID())})
	p.goroutines.Go(func() {
		p.followHeaders(ctx)
		_ = endpoint.Close() // the run is over either way
	})
	return nil
}

// followHeaders passes each new roster sample to all peers, until ctx ends. The first process also records whether headers are late.
func (p *population) followHeaders(ctx context.Context) {
	authorities := p.task.Genesis.ListAuthorityAddresses(nil)
	for previous, index := (&epoch.Header{}), 0; request.Sleep(ctx, headerPollInterval) == nil; index++ {
		p.headers.PollPeer(ctx, authorities[index%len(authorities)])
		header := p.headers.GetLatestHeader()
		if header == nil || header.Generation == previous.Generation {
			continue
		}
		if p.task.Index == 0 {
			p.recordOperation("header", time.Now(), checkPunctuality(header, previous))
		}
		if header.Sample != nil && (previous.Sample == nil || header.Sample.Number != previous.Sample.Number) {
			for _, each := range p.listPeers() {
				each.applySample(header)
			}
		}
		previous = header
	}
}

// checkPunctuality returns an error if header, which has just arrived, is already active, or starts after a term of previous has ended.
func checkPunctuality(header, previous *epoch.Header) error {
	if delay := time.Now().UnixMilli() - header.ActivatesAt; delay > 0 {
		return fmt.Errorf("generation=%d arrived %d ms after its activation", header.Generation, delay)
	}
	for index, info := range previous.Cohorts {
		if delay := header.ActivatesAt - info.Term.EndsAt; delay > 0 {
			return fmt.Errorf("generation=%d starts %d ms after the term of cohort=%d", header.Generation, delay, index)
		}
	}
	return nil
}
