// Package introduction starts the first lookup of a seeker that knows only the genesis.
//
// The seeker asks all authorities at once. Each replies in one small datagram with its signed time, the generation
// that the topic needs, and a few of the topic's servers. The header comes from one of those servers. See spec/first-lookups.md.
package introduction

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node/discovery/clock"
	"example.com/cohortnet/internal/node/discovery/resolver"
)

// An authority has two round trips and proofAllowance, but at most maxProofTimeout, to prove a generation that no other one names.
const proofAllowance, maxProofTimeout = 100 * time.Millisecond, time.Second

// otherTopicsWindow is the time after an introduction in which other topics' lookups count as first ones. Later,
// the header is as old as that of any returning seeker, which relies on the cohorts' terms.
const otherTopicsWindow = 10 * time.Second

// Config configures a Client. All fields are required.
type Config struct {
	Genesis  *epoch.Genesis
	Client   *rpc.Client
	Resolver *resolver.Resolver
	Clock    *clock.Clock
}

// Client is the seeker's side of rpc.Introduce. It is safe for concurrent use.
type Client struct {
	config Config
	// Each is the latest session, until ConfirmGeneration has succeeded for its topic, or for another one.
	unconfirmed, unconfirmedForOthers atomic.Pointer[Session]
}

// NewClient returns a client that has asked no authority yet.
func NewClient(config Config) *Client { return &Client{config: config} }

// StartSession asks all authorities for an introduction to topic, as part of the clock's first measurement. It returns nil
// if that is past or in progress, or if the resolver knows other peers, which also answer while the authorities are down.
func (c *Client) StartSession(topic record.TopicID) *Session {
	if c.config.Resolver.KnowsPeers() {
		return nil
	}
	session := &Session{
		client: c.config.Client, topic: topic, authorities: c.config.Genesis.ListAuthorities(nil), startedAt: time.Now(), changed: make(chan struct{}),
	}
	if session.done = c.config.Clock.StartMeasurement(session.callAuthority); session.done == nil {
		return nil
	}
	c.unconfirmed.Store(session)
	c.unconfirmedForOthers.Store(session)
	return session
}

// ConfirmGeneration returns nil once the resolver has a header as new as the introductions require for topic, so that
// a peer cannot conceal the end of a cohort. Call it after the clock is verified, which takes f+1 of them.
// For the introduced topic, it sends nothing unless a peer has served an old header or an authority lies.
// It fails with resolver.ErrNotFound.
func (c *Client) ConfirmGeneration(ctx context.Context, topic record.TopicID) error {
	if session := c.unconfirmedForOthers.Load(); session != nil && session.topic != topic && time.Since(session.startedAt) < otherTopicsWindow {
		return c.confirmSession(ctx, &c.unconfirmedForOthers, func(reply *Reply) uint64 { return reply.AllTopicsGeneration })
	}
	return c.confirmSession(ctx, &c.unconfirmed, func(reply *Reply) uint64 { return reply.Generation })
}

// confirmSession clears unconfirmed once the resolver has a header as new as getGeneration requires for its replies.
func (c *Client) confirmSession(ctx context.Context, unconfirmed *atomic.Pointer[Session], getGeneration func(*Reply) uint64) error {
	session := unconfirmed.Load()
	if session == nil {
		return nil
	}
	cache, replies := c.config.Resolver, session.ListReplies()
	if generation := findSupportedGeneration(replies, getGeneration, session.authorities.WeakQuorumSize()); generation > cache.GetLatestGeneration() {
		if err := cache.FetchGeneration(ctx, generation, ListServers(replies)); err != nil {
			return fmt.Errorf("the authorities name generation=%d: %w", generation, err)
		}
	}
	// A higher generation comes from a liar, or from an honest authority whose reply was counted together with a liar's.
	var proofs sync.WaitGroup
	for _, reply := range replies {
		if getGeneration(reply) > cache.GetLatestGeneration() {
			proofs.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, min(2*reply.RoundTrip+proofAllowance, maxProofTimeout))
				defer cancel()
				cache.PollPeer(ctx, reply.Authority)
			})
		}
	}
	proofs.Wait()
	if ctx.Err() != nil && findSupportedGeneration(replies, getGeneration, 1) > cache.GetLatestGeneration() {
		return fmt.Errorf("%w: %w", resolver.ErrNotFound, ctx.Err())
	}
	unconfirmed.CompareAndSwap(session, nil)
	return nil
}

// findSupportedGeneration returns the highest generation that supporterCount of replies reach, or 0.
func findSupportedGeneration(replies []*Reply, getGeneration func(*Reply) uint64, supporterCount int) uint64 {
	if len(replies) < supporterCount {
		return 0
	}
	generations := make([]uint64, len(replies))
	for index, reply := range replies {
		generations[index] = getGeneration(reply)
	}
	slices.Sort(generations)
	return generations[len(generations)-supporterCount]
}

// ListServers returns the distinct servers of replies. It takes one from each in turn, so that a lying authority
// fills only its share of any prefix.
func ListServers(replies []*Reply) (servers []netip.AddrPort) {
	for index, hasMore := 0, true; hasMore; index++ {
		hasMore = false
		for _, reply := range replies {
			if index < len(reply.Servers) && !slices.Contains(servers, reply.Servers[index]) {
				servers = append(servers, reply.Servers[index])
			}
			hasMore = hasMore || index < len(reply.Servers)
		}
	}
	return servers
}
