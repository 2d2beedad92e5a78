package devnet

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/cohortnet/internal/authority/ledger"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/node"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/testing/cluster"
)

const (
	pollInterval = 200 * time.Millisecond
	// splitTimeout bounds the wait for splits, without which the network is still usable.
	splitTimeout = 45 * time.Second
)

// The lines that children write to their standard output.
const (
	eventAdmitted = "admitted"
	eventSaved    = "saved"
	// eventListening is followed by the URL of an API node.
	eventListening = "listening "
)

// progress counts the events of the children.
type progress struct {
	peerCount, registrationCount int

	mutex                     sync.Mutex
	admittedCount, savedCount int
	apiURLs                   []string
}

func (p *progress) addEvent(line string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch url, isListening := strings.CutPrefix(line, eventListening); {
	case isListening:
		p.apiURLs = append(p.apiURLs, url)
	case line == eventAdmitted:
		p.admittedCount++
	case line == eventSaved:
		p.savedCount++
	}
}

func (p *progress) isComplete() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.savedCount == p.registrationCount && len(p.apiURLs) == apiNodeCount
}

func (p *progress) String() string {
	if p.isComplete() {
		return fmt.Sprintf("%d registrations saved, waiting for topics to split", p.registrationCount)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return fmt.Sprintf("%d of %d peers admitted, %d of %d registrations saved", p.admittedCount, p.peerCount, p.savedCount, p.registrationCount)
}

// WaitReady waits until every registration is saved and the topics have split, then writes
// devnet.json. It fails if a process fails first. Later exits do not stop the network.
func (n *Network) WaitReady(ctx context.Context) error {
	if err := n.waitUntil(ctx, n.progress.isComplete); err != nil {
		return err
	}
	n.Manifest.APIURLs = n.progress.apiURLs
	observer, err := node.New(n.Testbed.ConfigureSeeker())
	if err != nil {
		return err
	}
	defer func() { _ = observer.Close() }()
	deadline := time.Now().Add(splitTimeout)
	for topic := range n.Manifest.Topics {
		isDone := func() bool { return time.Now().After(deadline) || n.isSettled(ctx, observer.Seeker(), topic) }
		if err := n.waitUntil(ctx, isDone); err != nil {
			return err
		}
	}
	// Servers offer a snapshot only once replicas hold it, so others can lag the observer's by two rounds.
	if err := request.Sleep(ctx, 3*time.Duration(n.Testbed.Genesis.Parameters.RoundInterval)*time.Millisecond); err != nil {
		return err
	}
	return cluster.WriteJSON(n.GetManifestPath(), &n.Manifest)
}

func (n *Network) waitUntil(ctx context.Context, isDone func() bool) error {
	for !isDone() {
		select {
		case <-ctx.Done():
			return fmt.Errorf("wait for network: %s: %w", n.DescribeProgress(), ctx.Err())
		case err := <-n.exits:
			return err
		case <-time.After(pollInterval):
		}
	}
	return nil
}

// isSettled reports whether all providers of topic are certified in shards that need no further split.
func (n *Network) isSettled(ctx context.Context, client *seeker.Seeker, topic string) bool {
	topicID, _ := record.NewTopicID(topic) // The scenario has been validated.
	result, err := client.DescribeTopic(ctx, topicID)
	if err != nil || result.Status != seeker.StatusComplete || int(result.Population) < len(n.Manifest.Topics[topic]) {
		return false
	}
	return !slices.ContainsFunc(result.Shards, func(shard seeker.Shard) bool {
		return ledger.IsSplitImminent(&n.Testbed.Genesis.Parameters, shard.Prefix, int(shard.Count), int(result.Population))
	})
}
