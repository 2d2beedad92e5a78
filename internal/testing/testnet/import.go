package testnet

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node"
	"example.com/cohortnet/internal/node/discovery/enrollment"
	"example.com/cohortnet/internal/testing/fixture"
)

// ImportProviders saves count records under topic with the longest lease, without running a peer
// for each. It first obtains all their tickets, from which the directory decides the splits.
func (n *Network) ImportProviders(topic string, count int) {
	n.ImportCustomProviders(topic, count, func(int, record.PublicKey, *record.Content) {})
}

// ImportCustomProviders is ImportProviders with records that editContent changes before they are signed. It calls editContent concurrently.
func (n *Network) ImportCustomProviders(topic string, count int, editContent func(index int, provider record.PublicKey, content *record.Content)) {
	// Every seat verifies every record, and all of them share this process's cores. A round must not
	// take them longer than the protocol's timeouts.
	const verificationsPerCore = 4_000
	concurrency := min(2_000, verificationsPerCore*runtime.GOMAXPROCS(0)/n.Genesis.Parameters.CohortSize)
	topicID, err := record.NewTopicID(topic)
	n.requireNoError(err)
	tickets := n.requestTickets(topicID, count)
	submissions, ctx := errgroup.WithContext(n.t.Context())
	submissions.SetLimit(concurrency)
	for index, ticket := range tickets {
		submissions.Go(func() error {
			now, key := time.Now().UnixMilli(), fixture.DeriveKey("provider", index)
			content := record.Content{
				Network: n.Genesis.NetworkID(), Topic: topicID, IssuedAt: now, ExpiresAt: now + n.Genesis.Parameters.MaxLease,
				Addresses: []string{"/ip4/192.0.2.1/udp/4001/quic-v1"},
			}
			editContent(index, record.GetPublicKey(key), &content)
			signed, err := record.Sign(key, content)
			if err != nil {
				return err
			}
			entry, err := snapshot.Registration{Record: signed.Bytes(), Ticket: codec.Encode(ticket)}.Parse()
			if err != nil {
				return err
			}
			return SubmitUntilSaved(ctx, n.Peers[index%len(n.Peers)], entry)
		})
	}
	n.requireNoError(submissions.Wait())
}

// requestTickets admits count keys through the sockets of the network's peers.
func (n *Network) requestTickets(topic record.TopicID, count int) []*epoch.Ticket {
	const concurrency = 6_000
	tickets := make([]*epoch.Ticket, count)
	requests, ctx := errgroup.WithContext(n.t.Context())
	requests.SetLimit(concurrency)
	for index := range tickets {
		requests.Go(func() error {
			client, err := enrollment.New(enrollment.Config{
				Genesis: n.Genesis, Client: n.Peers[index%len(n.Peers)].Client(), IdentityKey: fixture.DeriveKey("provider", index),
			})
			if err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(ctx, Timeout)
			defer cancel()
			go client.Run(ctx)
			tickets[index], err = client.RequestTicket(ctx, topic, 1)
			return err
		})
	}
	n.requireNoError(requests.Wait())
	return tickets
}

// SubmitUntilSaved sends entry from sender to random coordinators until one returns a receipt, or Timeout passes.
func SubmitUntilSaved(ctx context.Context, sender *node.Peer, entry snapshot.Entry) error {
	ctx, cancel := context.WithTimeout(ctx, Timeout)
	defer cancel()
	for !attemptSubmission(ctx, sender, entry) {
		if err := request.Sleep(ctx, 200*time.Millisecond); err != nil {
			return fmt.Errorf("import provider=%s: %w", entry.Record.Provider(), err)
		}
	}
	return nil
}

func attemptSubmission(ctx context.Context, sender *node.Peer, entry snapshot.Entry) (isSaved bool) {
	header, err := sender.Resolver().ResolveActiveHeader(ctx)
	if err != nil {
		return false
	}
	shard := header.Layout.FindShard(entry.Record.Topic(), entry.ComputePosition())
	cohort, err := sender.Resolver().GetCohort(ctx, header, header.Layout.FindCohort(shard))
	if err != nil {
		return false
	}
	coordinator := cohort.Members[rand.IntN(min(len(cohort.Members), epoch.CoordinatorCount))]
	request := &message.SubmitRequest{Cohort: header.FindOwner(shard), Registration: entry.Registration()}
	response, err := rpc.Submit.Call(ctx, sender.Client(), coordinator.Address, request)
	return err == nil && response.Receipt != nil
}
